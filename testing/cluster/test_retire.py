"""An operator starts a cluster without some voters. test_power_cut.py does that under load."""
import re
import shutil

import pytest

from cluster import always
from harness import eventually, tidecast
from operating import BRISK, states, status
from resp_client import ReplyError
from test_date_steps import shiftable_date


def advice(lab):
    """The arguments of the command that `status` prints, once it does."""
    printed = eventually(lambda: re.search("`tidecast (retire .*?)`", "".join(status(lab)["warnings"])))
    return printed[1].split()


def refusal(lab, *voters):
    result = tidecast("retire", *voters, "--server", lab.address(5), check=False)
    assert result.returncode != 0
    return result.stderr


def start_without(lab, *lost):
    rest = [node for node in range(6) if node not in lost]
    lab.run("start", ",".join(map(str, rest)))
    eventually(lambda: [node for node, state in states(lab).items() if state == "no_primary"] == rest)


def test_a_voter_that_was_only_cut_off_never_regains_its_seat(start_lab):
    lab = start_lab(5)
    number = lab.client().call("PUT", "k", "v")
    lab.converge(number)
    lab.run("partition", 4)
    lab.run("stop", "0-3,5")
    start_without(lab, 4)
    screen = tidecast("status", "--server", lab.address(5)).stdout
    assert f"Voter 0  holds up to write {number}," in screen and "keys" not in screen
    command = advice(lab)
    always(lambda: status(lab)["primary"] is None, 1)
    assert "Voter 4 is retired" in tidecast(*command).stdout
    assert any("by every voter that is not retired" in lab.log(voter) for voter in range(4))
    lab.run("heal")
    eventually(lambda: "or retired, and takes no part" in lab.log(4))
    assert "voter 4 is retired" in "".join(status(lab)["warnings"])
    assert "nothing was retired" in tidecast(*command, check=False).stderr

    lab.run("kill", "all")
    lab.run("start", 4)
    start_without(lab, 4)
    tidecast(*advice(lab))
    assert lab.read(5, "k", after=number)[1] == b"v"
    always(lambda: not lab.info(4)["serving"], 1)


def test_mistakes_are_refused_and_retire_nobody(start_lab):
    lab = start_lab(5)
    assert "there is a primary" in refusal(lab, 4)
    lab.run("kill", "all")
    lab.run("wipe", 2)
    start_without(lab, 3, 4)
    assert "voter 1 is running" in refusal(lab, 1)
    assert "voter 3 is not heard either" in refusal(lab, 4)
    assert "fewer than three" in refusal(lab, 3, 4)
    assert "only one or two" in refusal(lab, 2, 3, 4)
    assert "5" in refusal(lab, 5)
    assert "retire" not in "".join(status(lab)["warnings"])
    lab.run("start", "3-4")
    eventually(lambda: set(states(lab).values()) == {"serving"})


def lose_voter_4(lab):
    lab.converge(lab.client().call("PUT", "k", "v"))
    lab.run("kill", "all")
    lab.run("wipe", 4)


def test_an_order_for_a_vacant_seat_does_not_pass_for_a_retirement(start_lab):
    lab = start_lab(5)
    lose_voter_4(lab)
    start_without(lab, 4)
    tidecast(*advice(lab))
    lab.run("wait", "0-3,5")
    assert "nothing was retired" in refusal(lab, 4)
    with pytest.raises(ReplyError, match="nothing was retired"):
        lab.client(0).call("RETIRE", 4)


def test_a_connection_is_told_of_each_retirement_once(start_lab):
    lab = start_lab(5)
    lose_voter_4(lab)
    start_without(lab, 4)
    advice(lab)
    client = lab.client(0)
    assert client.call("RETIRE", 4) == 0
    for voter in range(1, 4):
        assert lab.client(voter).call("RETIRE", 4) == 0
    eventually(lambda: client.call("RETIRE", 4) == 1)
    # It is 0 during an election.
    assert "nothing was retired" in str(eventually(lambda: client.pipeline([("RETIRE", 4)])[0]))


def test_a_new_machine_fills_a_seat_whose_retirement_is_still_opening(start_lab):
    lab = start_lab(5, "--machine-faults", settings=BRISK)
    lose_voter_4(lab)
    start_without(lab, 4)
    advice(lab)
    lab.run("disk", 3, "--sync-delay", "1500ms")
    for voter in range(4):
        eventually(lambda: lab.client(voter).call("RETIRE", 4) == 0)
    eventually(lambda: any("every voter that is not retired" in lab.log(voter) for voter in range(4)), 30)
    lab.run("start", 4)
    eventually(lambda: lab.info(0)["serving"], 30)
    lab.run("disk", 3, "--sync-delay", "0")
    eventually(lambda: lab.info(4)["serving"])


def test_a_retired_folder_stays_out_though_its_date_was_ahead(start_lab, tmp_path):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, settings=BRISK, env=env)
    folder = lab.node(4)["data"]
    lose_voter_4(lab)
    shift(1)
    lab.run("start", 4)
    eventually(lambda: lab.info(4))
    always(lambda: not lab.info(4)["serving"], 1)
    lab.run("stop", 4)
    shift(0)
    shutil.move(folder, tmp_path / "retired")
    start_without(lab, 4)
    tidecast(*advice(lab))
    lab.run("start", 4)
    lab.run("wait", "all")
    lab.run("wipe", 4)
    shutil.copytree(tmp_path / "retired", folder, dirs_exist_ok=True)
    lab.run("start", 4)
    eventually(lambda: "or retired, and takes no part" in lab.log(4) or lab.info(4)["serving"], 30)
    assert "or retired, and takes no part" in lab.log(4)
