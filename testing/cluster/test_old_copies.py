"""Three voters start from old copies of their folders, beside a replica that holds a later write."""
import json
import os
import shutil
import signal
import struct
import time
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, VOTERS
from harness import eventually, open_bug, tidecast
from operating import BRISK, status
from resp_client import ReplyError
from test_archive import Archiver, changes
from test_fallback import open_reader
from test_restore import deposit, lose_voters, start_voters
from tidecast import Client, Refused


def copy_folders(lab, voters, tmp_path):
    return {voter: shutil.copytree(lab.node(voter)["data"], tmp_path / f"copy-{voter}") for voter in voters}


def put_back(lab, copies):
    for voter, copy in copies.items():
        shutil.rmtree(lab.node(voter)["data"])
        shutil.move(copy, lab.node(voter)["data"])


def witness_file(lab):
    return Path(f"{lab.node(5)['table']}.cluster.witness")


SYNCED_SLOTS, ALL_SLOTS = (0, 4096), (0, 4096, 8192)


def saved_mark(lab, places=SYNCED_SLOTS):
    """The epoch and the position in the replica's file."""
    slots = witness_file(lab).read_bytes() if witness_file(lab).exists() else b""
    return max((struct.unpack_from("<Q16xQ", slots, at + 24) for at in places if len(slots) > at),
               default=(0, 0))


def put_witnessed(lab, amount, places=SYNCED_SLOTS):
    """Returns once the replica's file has a mark from after an earlier write of that amount."""
    for _ in range(2):
        time.sleep(0.1)
        before = saved_mark(lab, places)
        lab.last = eventually(lambda: lab.client().call("PUT", "balance", amount))
        eventually(lambda: saved_mark(lab, places) > before)
    lab.converge(lab.last)


@pytest.fixture
def handovers():
    return 0


@pytest.fixture
def lab(start_lab, tmp_path, handovers):
    """Its voters are stopped, and lack write `lab.last`."""
    lab = start_lab(5, settings=BRISK)
    deposit(lab, [1000])
    lab.run("stop", "voters")
    copies = copy_folders(lab, range(3), tmp_path)
    lab.run("start", "voters")
    lab.run("wait", "all")
    lab.run("stop", "3-4")
    for _ in range(handovers):
        eventually(lambda: lab.client().call("PUT", "other", 1))
        eventually(lambda: tidecast("handover", "--server", lab.address(0), check=False).returncode == 0)
    for amount in (500, 0):
        put_witnessed(lab, amount)
    lab.run("kill", "0-2")
    put_back(lab, copies)
    return lab


@pytest.fixture
def replaced(start_lab, tmp_path):
    """As `lab`, with five copies from before each voter was replaced."""
    lab = start_lab(5, settings=BRISK)
    deposit(lab, [1000])
    lab.run("kill", "voters")
    copies = copy_folders(lab, VOTERS, tmp_path)
    lab.run("start", "voters")
    lab.run("wait", "all")
    for voter in VOTERS:
        lab.run("wipe", voter)
        lab.run("start", voter)
        lab.run("wait", "all")
    for amount in (500, 0):
        lab.last = eventually(lambda: lab.client().call("PUT", "balance", amount))
    lab.converge(lab.last)
    lab.run("kill", "voters")
    put_back(lab, copies)
    return lab


def is_the_replica_named(lab):
    warnings = json.loads(tidecast("status", "--json", "--server", lab.address(0)).stdout)["warnings"]
    return "Node 5: it knows of acknowledged records" in " ".join(warnings)


def elect_without_the_replica(lab):
    lab.run("partition", 5)
    lab.run("start", "voters")
    lab.run("wait", "voters")
    lab.run("heal")


def assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path):
    eventually(lambda: lab.info(0) and is_the_replica_named(lab))
    answer = tidecast("status", "--can-stop", 5, "--server", lab.address(0), check=False)
    assert answer.returncode != 0 and "that the voters lack" in answer.stdout
    assert not lab.info(5)["serving"]
    tidecast("backup", "--last-known", "--server", lab.address(5), tmp_path / "saved")
    assert f"up to {lab.last}." in tidecast("restore", tmp_path / "saved", "--data", tmp_path / "new").stdout


def assert_nobody_is_elected(lab):
    eventually(lambda: lab.info(0) and is_the_replica_named(lab))
    eventually(lambda: any("will not lead" in lab.log(voter) for voter in VOTERS))
    assert not any(lab.info(voter)["primary"] for voter in VOTERS)
    assert not lab.info(5)["serving"]


def give_the_write_up(lab):
    lab.run("stop", "all")
    Path(lab.node(5)["table"]).unlink(missing_ok=True)
    witness_file(lab).unlink()
    for verb in ("start", "wait"):
        lab.run(verb, "all")
    assert lab.read(5, "balance")[1] == b"1000"


def test_they_elect_nobody_until_the_operator_gives_the_write_up(lab, tmp_path):
    lab.run("start", "voters")
    assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path)
    eventually(lambda: any("will not lead" in lab.log(voter) for voter in VOTERS))
    assert not any(lab.info(voter)["primary"] for voter in VOTERS)
    give_the_write_up(lab)


def test_a_replica_that_was_stopped_cleanly_still_keeps_the_write(lab, tmp_path):
    lab.run("stop", 5)
    lab.run("start", "all")
    assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path)


@pytest.mark.parametrize("handovers", [0, 3], ids=["earlier-epoch", "later-epoch"])
def test_a_replica_that_missed_their_election_does_not_follow_them(lab, tmp_path):
    elect_without_the_replica(lab)
    assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path)


def test_a_witness_s_readers_do_not_fall_back_to_them(lab):
    def balance(reader):
        try:
            return reader.read("balance").values[0]
        except Refused:
            return None

    early = open_reader(lab, 0, 1, 2, timeout=0.2)
    lab.run("partition", 5)
    lab.run("start", "voters")
    lab.run("wait", "voters")
    assert eventually(lambda: balance(early) or "lack acknowledged" in early.trouble, 10) is True
    assert balance(early) is None, "even before its node can know"
    lab.run("heal")
    eventually(lambda: lab.info(0) and is_the_replica_named(lab))
    assert balance(early) is None and "lack acknowledged" in early.trouble
    lab.run("kill", 5)
    late = open_reader(lab, 0, 1, 2, timeout=0.2)
    assert balance(late) is None and "lack acknowledged" in late.trouble
    lab.run("start", 5)
    give_the_write_up(lab)
    eventually(lambda: not early.trouble)


def test_they_elect_no_voter_that_was_replaced_since(replaced, tmp_path):
    replaced.run("start", "voters")
    assert_the_replica_is_named_and_keeps_the_write(replaced, tmp_path)
    eventually(lambda: any("will not lead" in replaced.log(voter) for voter in VOTERS))
    assert not any(replaced.info(voter)["primary"] for voter in VOTERS)


def test_a_replica_that_missed_the_election_of_a_replaced_voter_is_named(replaced, tmp_path):
    elect_without_the_replica(replaced)
    assert_the_replica_is_named_and_keeps_the_write(replaced, tmp_path)


def test_they_elect_nobody_beside_a_replica_that_has_lost_its_table(lab):
    lab.run("kill", 5)
    for file in Path(lab.node(5)["table"]).parent.iterdir():  # As a power cut does.
        if file.suffix not in (".cluster", ".witness"):
            file.unlink()
    lab.run("start", "all")
    assert_nobody_is_elected(lab)
    lab.run("kill", "all")
    lab.run("start", "all")
    eventually(lambda: lab.info(0) and is_the_replica_named(lab))
    give_the_write_up(lab)


def test_a_replica_that_was_down_for_their_election_does_not_follow_them(lab):
    lab.run("kill", 5)
    for verb in ("start", "wait"):
        lab.run(verb, "voters")
    lab.run("start", 5)
    eventually(lambda: is_the_replica_named(lab), 15)
    assert not lab.info(5)["serving"]


def test_they_lose_nothing_that_no_witness_outlived(lab):
    lab.run("wipe", 5)
    for verb in ("start", "wait"):
        lab.run(verb, "all")
    balance = lab.read(5, "balance")[1]
    with open_bug("K990"):
        assert balance == b"0"


def test_a_witness_whose_disk_is_slow_forgets_nothing_in_a_crash(start_lab):
    lab = start_lab(5, "--machine-faults", settings=BRISK)
    put_witnessed(lab, 1)
    lab.run("disk", 5, "--sync-delay", "600s")
    for amount in range(2, 5):  # By the second, a sync is under way.
        before = saved_mark(lab, ALL_SLOTS)
        put_witnessed(lab, amount, ALL_SLOTS)
        assert saved_mark(lab, ALL_SLOTS) > before
    lab.run("kill", 5)


def test_a_witness_is_heard_by_voters_from_before_a_change_of_key(start_lab, tmp_path):
    lab = start_lab(5, settings=BRISK)
    deposit(lab, [1000])
    key = Path(lab.status()["key_file"])
    old_key = shutil.copy(key, tmp_path / "old.key")
    lab.run("stop", "voters")
    copies = copy_folders(lab, VOTERS, tmp_path)
    for verb in ("start", "wait"):
        lab.run(verb, "all")
    tidecast("keygen", tmp_path / "new.key")
    old, new = key.read_text(), (tmp_path / "new.key").read_text()
    for reloads, keys in enumerate((old + new, new + old, new), 1):
        key.write_text(keys)
        for node in range(6):
            os.kill(lab.node(node)["pid"], signal.SIGHUP)
        eventually(lambda: all(lab.info(node)["reloads"] == reloads for node in range(6)))
    put_witnessed(lab, 0)
    lab.run("kill", "voters")
    put_back(lab, copies)
    lab.run("start", "voters", "--set", f"key_file={old_key}")
    eventually(lambda: any("will not lead" in lab.log(voter) for voter in VOTERS))
    assert not any(lab.info(voter)["primary"] for voter in VOTERS)
    eventually(lambda: "node 5 names this cluster, but has another key" in lab.info(0)["membership"])


def test_the_manuals_way_back_to_a_copy_gives_no_number_out_again(start_lab, tmp_path):
    lab = start_lab(5, settings=BRISK)
    deposit(lab, [1000])
    lab.run("stop", "all")
    copies = copy_folders(lab, [0], tmp_path)
    for verb in ("start", "wait"):
        lab.run(verb, "all")
    lost = deposit(lab, [9_000_000])[-1]
    book = lab.info(5)["book_id"]
    lab.run("stop", "all")
    folders = lose_voters(lab, tmp_path / "aside")
    shutil.move(copies[0], folders[0])
    tidecast("recover", "--accept-loss", "--data", folders[0], "--node", 0, "--replicas", 5, "--lost", "1-5",
             "--none-was-replaced", "--no-other-site")
    start_voters(lab, folders)
    lab.run("wait", "all")
    assert lab.read(5, "balance")[1] == b"1000"
    assert eventually(lambda: lab.client().call("PUT", "halt", "yes")) > lost
    with pytest.raises(ReplyError, match="DISCARDED"):
        lab.client(5, patience=10).call("READAFTER", f"{book}:{lost}", "balance")


@pytest.mark.parametrize("restarts", [False, True], ids=["waiting", "restarted"])
def test_consumers_that_hold_a_lost_write_notice_that_its_number_is_used_again(start_lab, tmp_path, restarts):
    def mirrored():
        with suppress(Refused):
            return mirror.read("balance", "halt").values

    lab, archive, saved = start_lab(5, settings=BRISK), tmp_path / "archive", tmp_path / "saved"
    deposit(lab, [1000])
    lab.run("stop", "all")
    copies = copy_folders(lab, VOTERS, tmp_path)
    for verb in ("start", "wait"):
        lab.run(verb, "all")
    servers = [lab.address(node) for node in range(6)]
    mirror = Client(servers).mirror(["balance", "halt"], staleness=5)
    with Archiver(lab, archive) as archiver, mirror:
        lost = deposit(lab, [9_000_000])[-1]
        eventually(lambda: mirrored() == [b"9000000", None])
        with Client(servers).mirror("balance", staleness=5, file=saved) as other:
            other.save()
        written = archiver.reach(lost)["archived_time"]
        if restarts:  # With an archive whose last record has no number.
            eventually(lambda: lab.client().call("HANDOVER") >= 0)
            eventually(lambda: archiver.reach(lost)["archived_time"] != written)
            archiver.process.kill()
        lab.run("kill", "all")
        put_back(lab, copies)
        Path(lab.node(5)["table"]).unlink(missing_ok=True)
        witness_file(lab).unlink()
        for verb in ("start", "wait"):
            lab.run(verb, "all")
        if restarts:
            eventually(lambda: lab.client().call("HANDOVER") >= 0)
        else:  # Its number has yet to be used.
            archiver.process.communicate(timeout=60)
            assert archiver.process.returncode == 1
        assert eventually(lambda: lab.client().call("PUT", "halt", "yes")) == lost
        lab.client().call("PUT", "later", 1)
        eventually(lambda: mirrored() == [b"1000", b"yes"])
    with Client(servers).mirror("balance", staleness=5, file=saved) as other:
        assert eventually(lambda: other.read("balance").values) == [b"1000"]
    again = tidecast("archive", archive, "--server", lab.address(0), check=False, timeout=60)
    assert again.returncode == 1 and "old copies of their folders" in again.stderr
    assert "later" not in json.dumps(changes("--log", archive, "--from", lost))


def make_a_folder(file):
    file.unlink()
    file.mkdir()


def make_a_pipe(file):
    """Opening it hangs, as a disk may."""
    os.mkfifo(f"{file}.new")
    os.rename(f"{file}.new", file)


@pytest.mark.parametrize("spoil", [make_a_folder, make_a_pipe])
def test_a_replica_that_cannot_keep_its_mark_serves_and_says_so(start_lab, spoil):
    lab = start_lab(5, settings=BRISK)
    put_witnessed(lab, 1)
    lab.run("pause", 5)
    spoil(witness_file(lab))
    lab.run("resume", 5)
    for amount, stop in enumerate(("stop", "kill")):
        lab.converge(eventually(lambda: lab.client().call("PUT", "balance", amount)))
        eventually(lambda: "Node 5: it is no witness" in " ".join(status(lab)["warnings"]), 15)
        lab.converge(eventually(lambda: lab.client().call("PUT", "balance", amount)))
        assert str(witness_file(lab)) in lab.log(5)
        lab.run(stop, 5)
        for verb in ("start", "wait"):
            lab.run(verb, 5)


def test_a_damaged_file_raises_no_objection_and_is_written_again(start_lab):
    lab = start_lab(5, settings=BRISK)
    put_witnessed(lab, 1)
    lab.run("kill", "all")
    slots = bytearray(witness_file(lab).read_bytes())
    for at in range(24, len(slots), 4096):
        slots[at + 3] ^= 0x40  # So its epoch is far ahead.
    witness_file(lab).write_bytes(slots)
    lab.run("start", 5)
    eventually(lambda: "no witness" in lab.info(5)["trouble"])
    lab.run("start", "voters")
    lab.run("wait", "all")
    eventually(lambda: "is a witness again" in lab.log(5))


def test_a_late_last_call_of_sound_folders_names_nobody(start_lab):
    lab = start_lab(6, settings=BRISK)
    for _ in range(4):
        lab.run("kill", "voters")
        lab.run("fault", "--reorder", "0.1", "--reorder-by", "200ms")
        lab.run("start", "voters")
        lab.run("wait", "voters")
        lab.run("heal")
        lab.run("wait", "all")
        time.sleep(1)  # For the late frames, and the reports that follow them.
        eventually(lambda: "voters lack" not in " ".join(status(lab)["warnings"]), 15)


def outgrow_the_history(lab, cold_starts):
    """Leaves a primary that recalls none of the epochs so far."""
    for _ in range(50):
        eventually(lambda: lab.client().call("HANDOVER") >= 0)
    eventually(lambda: lab.client().pipeline([("PUT", "pad", os.urandom(100_000)) for _ in range(180)]))
    time.sleep(1)  # For the checkpoints.
    for _ in range(cold_starts):
        for verb in ("kill", "start", "wait"):
            lab.run(verb, "voters")
    standby = (lab.primary() + 1) % 5
    for verb in ("stop", "start", "wait"):
        lab.run(verb, standby)
    eventually(lambda: lab.primary() == standby or lab.client().call("HANDOVER", standby) < 0)


def test_a_witness_follows_sound_voters_that_have_forgotten_its_epoch(start_lab):
    lab = start_lab(5, settings={**BRISK, **SMALL_LOG, **SMALL_BUFFER})
    put_witnessed(lab, 1)
    lab.run("kill", 5)
    outgrow_the_history(lab, 2)
    for verb in ("start", "wait"):
        lab.run(verb, 5)
    assert "does not follow" not in lab.log(5)


@pytest.mark.parametrize(("is_away", "cold_starts"), [(False, 0), (True, 0), (True, 2)],
                         ids=["objects-first", "cut-off-throughout", "and-through-cold-starts"])
def test_the_last_copy_outlasts_more_elections_than_a_checkpoint_recalls(start_lab, tmp_path, is_away,
                                                                         cold_starts):
    lab = start_lab(5, settings={**BRISK, **SMALL_LOG, **SMALL_BUFFER})
    deposit(lab, [1000])
    lab.run("kill", "voters")
    copies = copy_folders(lab, VOTERS, tmp_path)
    lab.run("start", "voters")
    lab.run("wait", "all")
    for amount in (500, 0):
        last = eventually(lambda: lab.client().call("PUT", "balance", amount))
        lab.converge(last)
    lab.run("kill", "voters")
    put_back(lab, copies)
    lab.run("partition", 5)
    lab.run("start", "voters")
    lab.run("wait", "voters")
    if is_away:
        lab.client().call("PUT", "pad", bytes(100_000))  # So the oldest epoch recalled is beyond its log.
    else:
        lab.run("heal")
        eventually(lambda: is_the_replica_named(lab), 15)
    outgrow_the_history(lab, cold_starts)
    lab.run("heal")
    time.sleep(2)
    assert "loading a snapshot" not in lab.log(5)
    eventually(lambda: is_the_replica_named(lab), 15)
