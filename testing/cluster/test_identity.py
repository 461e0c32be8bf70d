"""Folders and nodes of another history harm nobody, and the logs and `status` say what to do about them."""
import shutil
from pathlib import Path

import pytest

from cluster import STEADY, VOTERS, always, names
from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from operating import BRISK, status
from test_lab_trunks import Machine

QUICK = {**BRISK, "timers.election": "150ms"}


@pytest.fixture
def lab(start_lab, request):
    return start_lab(6, settings=getattr(request, "param", QUICK))


def folder_of(lab, node):
    return Path(lab.node(node)["data"])


def write(lab, value):
    return eventually(lambda: lab.client().call("PUT", "balance", value))


def assert_all_hold(lab, value):
    lab.run("wait", "all")
    last = eventually(lambda: lab.client().call("PUT", "last", 1))
    lab.converge(last)
    assert lab.read(5, "balance", after=last)[1] == value.encode()


def warns(lab, asked, text):
    return any(text in warning for warning in status(lab, asked)["warnings"]) and text in lab.log(asked)


def await_warning(lab, asked, text):
    eventually(lambda: warns(lab, asked, text))


def await_primarys_warning(lab, text):
    eventually(lambda: warns(lab, lab.primary(), text))


def has_no_primary(lab):
    return all(node["role"] != "primary" for node in lab.status()["nodes"])


def folder_of_release_0_3(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data" / "written-by-0.3.tar.gz", tmp_path / "0.3")
    return tmp_path / "0.3" / "folder"


@pytest.fixture(params=["restored", "foreign", "foreign-0.3", "init"])
def wrong_folder(request, lab, start_lab, tmp_path):
    """Made while the balance is "early". All but the last end in a higher epoch than the lab's."""
    write(lab, "early")
    if request.param == "foreign-0.3":
        return folder_of_release_0_3(tmp_path)
    if request.param == "foreign":
        other = start_lab(4, settings=QUICK)
        for node in (1, 2, 3, 4):
            eventually(lambda: other.client().call("HANDOVER", node) == node)
        other.converge(write(other, "foreign"))
        folder = folder_of(other, 4)
        other.run("kill", "all")
        return folder
    if request.param == "restored":
        tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
        tidecast("restore", tmp_path / "backup", "--data", tmp_path / "wrong")
    else:
        tidecast("init", "--data", tmp_path / "wrong")
    return tmp_path / "wrong"


@pytest.mark.parametrize("lab", [{**BRISK, **STEADY}], ids=["steady"], indirect=True)
def test_a_wrong_folder_changes_nothing_in_a_running_cluster_or_at_a_cold_start(lab, wrong_folder):
    # While the epoch must last, only the node with the wrong folder is quick to stand for election.
    quick = f"--set=timers.election={QUICK['timers.election']}"
    write(lab, "late")
    before = status(lab)
    lab.run("wipe", 3)
    shutil.copytree(wrong_folder, folder_of(lab, 3), dirs_exist_ok=True)
    described = tidecast("inspect", folder_of(lab, 3)).stdout
    lab.run("start", 3, quick)
    await_primarys_warning(lab, "node 3 ")
    await_warning(lab, 3, f"hears cluster {before['cluster_id']}")
    assert status(lab)["epoch"] == before["epoch"] and not lab.info(3)["serving"]
    write(lab, "later")

    lab.run("kill", "all")
    lab.run("start", "all", quick)
    await_warning(lab, 1, "move its folder away")
    assert has_no_primary(lab)

    lab.run("kill", 3)
    ends = [line for line in described.splitlines() if line.startswith(("log ends", "cluster"))]
    assert ends and all(line in tidecast("inspect", folder_of(lab, 3)).stdout for line in ends)
    lab.run("wipe", 3)
    lab.run("start", 3)
    assert_all_hold(lab, "later")
    assert status(lab)["cluster_id"] == before["cluster_id"]


def test_a_replaced_voter_never_regains_its_seat(lab, tmp_path):
    def put_back(name):
        lab.run("wipe", 4)
        shutil.copytree(tmp_path / name, folder_of(lab, 4), dirs_exist_ok=True)

    lab.run("kill", 4)
    shutil.copytree(folder_of(lab, 4), tmp_path / "old")
    lab.run("wipe", 4)
    lab.run("start", 4)
    write(lab, "late")
    assert_all_hold(lab, "late")
    lab.run("kill", 4)
    shutil.copytree(folder_of(lab, 4), tmp_path / "new")

    put_back("old")
    lab.run("start", 4)
    await_primarys_warning(lab, "replaced as voter 4 is running")
    await_warning(lab, 4, "this machine has been replaced")
    always(lambda: not lab.info(4)["joined"], 1)

    lab.run("kill", "all")
    put_back("old")
    lab.run("start", "all")
    await_warning(lab, 1, "replaced as voter 4 is running")
    always(lambda: has_no_primary(lab), 1)
    put_back("new")
    lab.run("start", 4)
    assert_all_hold(lab, "late")


def test_a_folder_of_another_cluster_replaces_no_voter(lab, start_lab, tmp_path):
    other = start_lab(4, settings=QUICK)
    other.run("wipe", 3)
    other.run("start", 3)
    other.run("wait", 3)
    foreign = folder_of(other, 3)
    other.run("kill", "all")
    lab.converge(write(lab, "late"))
    lab.run("kill", "all")
    folder_of(lab, 3).rename(tmp_path / "own")
    shutil.copytree(foreign, folder_of(lab, 3))

    # An empty voter hears only the wrong folder stand for election.
    lab.run("wipe", 4)
    lab.run("start", "3-4")
    always(lambda: has_no_primary(lab), 3)
    lab.run("wipe", 3)
    shutil.copytree(tmp_path / "own", folder_of(lab, 3), dirs_exist_ok=True)
    lab.run("start", "0-3,5-6")
    assert_all_hold(lab, "late")


def test_init_does_not_hide_three_lost_disks(lab):
    lab.run("kill", "3-4")
    write(lab, "on three disks")
    lab.run("wipe", "0-2")
    for node in range(3):
        tidecast("init", "--data", folder_of(lab, node))
    lab.run("start", "voters")
    await_warning(lab, 4, "node 1 has a folder from `init`")
    always(lambda: has_no_primary(lab), 1)


@pytest.mark.parametrize("others", ["of-0.3", "blank"])
def test_one_foreign_folder_of_release_0_3_does_not_win_the_first_election(lab, tmp_path, others):
    ours = folder_of_release_0_3(tmp_path)
    tidecast("restore", ours.with_name("backup"), "--data", tmp_path / "drill")
    lab.run("wipe", "all")
    foreign = tmp_path / "drill" if others == "of-0.3" else ours
    shutil.copytree(foreign, folder_of(lab, 2), dirs_exist_ok=True)
    for node in (0, 1, 3, 4):
        if others == "blank":
            tidecast("init", "--data", folder_of(lab, node))
        else:
            shutil.copytree(ours, folder_of(lab, node), dirs_exist_ok=True)
    lab.run("start", "all")
    await_warning(lab, 1, "node 2 has a folder from")
    assert has_no_primary(lab)
    lab.run("wipe", 2)
    if others == "blank":
        tidecast("init", "--data", folder_of(lab, 2))
    lab.run("start", 2)
    assert write(lab, "new") < 2**32
    assert_all_hold(lab, "new")


def test_a_replica_keeps_its_cluster_until_its_setting_names_another(lab, tmp_path):
    write(lab, "backed up")
    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    lab.converge(write(lab, "lost"))
    lab.run("wipe", "voters")
    old = lab.info(5)
    for node in VOTERS:
        tidecast("restore", tmp_path / "backup", "--data", folder_of(lab, node))
    lab.run("start", "voters")
    await_primarys_warning(lab, ": 5, 6")
    await_warning(lab, 5, "restart it")
    now = lab.info(5)
    assert not now["serving"] and (now["applied_seq"], now["epoch"]) == (old["applied_seq"], old["epoch"])

    restored = status(lab, 0)["cluster_id"]
    assert restored != str(old["cluster_id"])
    lab.run("stop", 5)
    lab.run("kill", 6)
    lab.run("start", "replicas")
    always(lambda: not any(lab.info(replica)["serving"] for replica in (5, 6)), 1)
    for replica in (5, 6):
        await_warning(lab, replica, f'restart it with `cluster = "{restored}"`')

    for setting in (f'cluster="{restored}"', "cluster="):
        lab.run("stop", "replicas")
        lab.run("start", "replicas", "--set", setting)
        assert_all_hold(lab, "backed up")


def test_a_replica_does_not_start_with_another_file_as_its_cluster_file(lab, tmp_path):
    (tmp_path / "notes").write_text("not an id\n")
    lab.may_fail.add(5)
    lab.run("stop", 5)
    lab.run("start", 5, "--set", f'cluster_file="{tmp_path / "notes"}"', check=False)
    eventually(lambda: "holds no cluster's id" in lab.log(5))
    assert (tmp_path / "notes").read_text() == "not an id\n"


def test_a_replica_keeps_its_cluster_through_a_reboot_by_default(lab):
    lab.run("stop", 5)
    lab.run("start", 5, "--set", "cluster_file=", "--set", "storage.allow_volatile=")
    lab.converge(write(lab, "live"))
    lab.run("wipe", "0-5")  # Of the replica, that takes the folder in memory.
    for node in VOTERS:
        tidecast("init", "--data", folder_of(lab, node))
    lab.run("start", "0-5")
    write(lab, "drill")
    await_warning(lab, 5, "restart it")
    assert not lab.info(5)["serving"]


@pytest.mark.parametrize("place, complaint", [("memory", "a reboot would forget"),
                                              ("missing", "cannot remember its cluster in"),
                                              ("blocked", "cannot remember its cluster (")])
def test_a_replica_that_would_forget_its_cluster_exits_unless_its_setting_names_it(lab, tmp_path, place,
                                                                                   complaint):
    (tmp_path / "blocked.new").mkdir()
    file = {"memory": Path(lab.node(5)["table"]).with_name("cluster"), "missing": tmp_path / "no/cluster",
            "blocked": tmp_path / "blocked"}[place]
    lab.may_fail.add(5)
    lab.run("stop", 5)
    lab.run("start", 5, "--set", f'cluster_file="{file}"', "--set", "storage.allow_volatile=", check=False)
    eventually(lambda: not lab.node(5)["up"])
    assert complaint in lab.log(5)
    lab.run("start", 5, "--set", f'cluster="{status(lab, 0)["cluster_id"]}"')
    lab.run("wait", 5)


def test_a_voter_whose_setting_names_another_cluster_does_not_start(lab):
    lab.may_fail.add(4)
    lab.run("stop", 4)
    lab.run("start", 4, "--set", 'cluster="00000000000000ab"', check=False)
    eventually(lambda: "the `cluster` setting names 00000000000000ab" in lab.log(4))
    eventually(lambda: not lab.node(4)["up"])
    lab.run("start", 4, "--set", f'cluster="{status(lab)["cluster_id"]}"')
    lab.run("wait", 4)


@pytest.fixture
def segment():
    """Two namespaces, with a cable between them."""
    machines = [Machine(0), Machine(1)]
    machines[0].ip(f"link add wire type veth peer name wire netns {machines[1].holder.pid}")
    for machine in machines:
        machine.ip("link set lo up")
        machine.ip("link set wire up")
    yield machines
    for machine in machines:
        machine.holder.communicate()


@NEEDS_ROOT
def test_two_clusters_with_one_key_share_a_segment(segment, new_lab, tmp_path):
    def call(machine, node, *words):
        return " ".join(machine.call(node, *words))

    def put(machine, key, value):
        eventually(lambda: call(machine, machine.lab.primary(), "PUT", key, value).isdigit())

    def bring_up(machine, *options):
        machine.lab = new_lab(program=(*machine.enter, TIDECAST))
        machine.lab.up(None, "--nodes", "0-5", "--trunk", "wire", "--catchup-host", "127.0.0.1",
                       "--key-file", tmp_path / "key", *options, settings=QUICK)

    tidecast("keygen", tmp_path / "key")
    live, drill = segment
    bring_up(live)
    put(live, "owner", "live")
    live.run(TIDECAST, "backup", "--server", live.lab.address(5), tmp_path / "backup")
    bring_up(drill, "--no-wait", "--set", '5:cluster="00000000000000ab"')
    drill.lab.run("wipe", "all")
    tidecast("restore", tmp_path / "backup", "--data", folder_of(drill.lab, 0))
    for node in range(1, 5):
        tidecast("init", "--data", folder_of(drill.lab, node))
    drill.lab.run("start", "voters")
    drill.lab.run("wait", "voters")
    put(drill, "owner", "drill")

    drill.lab.run("fault", "--to", 5, "--drop", 1)  # Its link comes up late.
    drill.lab.run("start", 5, "--set", "cluster=")
    always(lambda: call(drill, 5, "READ", "owner").startswith("STALE"), 0.3)
    drill.lab.run("heal")
    eventually(lambda: "has heard two clusters" in call(drill, 5, "INFO"))
    assert call(drill, 5, "READ", "owner").startswith("STALE")
    drill.lab.run("kill", 5)
    named, = [word.split(":")[1] for word in drill.call(0, "INFO") if word.startswith("cluster_id:")]
    drill.lab.run("start", 5, "--set", f'cluster="{named}"')

    # Each fails over, and takes a voter back, among the other's frames.
    for machine, owner in [(live, "live"), (drill, "drill")]:
        lost = machine.lab.primary()
        machine.lab.run("kill", lost)
        put(machine, "more", 1)
        machine.lab.run("start", lost)
        machine.lab.run("wait", names(range(6)))
        for node in range(6):
            eventually(lambda: call(machine, node, "READ", "owner").endswith(owner))
    assert "shares this segment and key" in live.lab.log(5)
