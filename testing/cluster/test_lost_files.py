"""Files removed under running nodes, and folders that a power cut would empty."""
import itertools
import json
import os
import shutil
import signal
import socket
import tempfile
from pathlib import Path

import pytest

from cluster import SMALL_LOG, VOTERS, Cluster, first_served, names
from harness import TIDECAST, eventually, tidecast
from load import Load
from operating import status
from test_restore import RECOVER_ALONE

REMADE = "has been made again from memory"


def folder_of(cluster, node):
    return Path(cluster.entries[node]["data"])


def await_remade(cluster, nodes, times=1):
    for node in nodes:
        eventually(lambda: cluster.lab.log(node).count(REMADE) >= times)


def empty(folder):
    for file in folder.iterdir():
        file.unlink(missing_ok=True)


def assert_survives_a_crash(cluster):
    lab = cluster.lab
    lab.converge()
    keys = [f"key{n}" for n in range(50)]
    with lab.client() as client:
        last = [client.call("PUT", key, key) for key in keys][-1]
    count = cluster.info(lab.primary())["keys"]
    lab.run("kill", names(VOTERS))
    for node in VOTERS:
        tidecast("inspect", folder_of(cluster, node))
    lab.run("start", names(VOTERS))
    assert lab.read(0, *keys, after=last)[1:] == [key.encode() for key in keys]
    assert cluster.info(0)["keys"] == count


def test_all_five_folders_removed_under_load_are_made_again(start_lab):
    cluster = Cluster(start_lab(5, settings=SMALL_LOG))
    with Load(cluster, sizes=(100, 20_000)) as load:
        load.await_writes(200)
        for node in VOTERS:
            folder = folder_of(cluster, node)
            shutil.rmtree(folder.rename(folder.with_name("gone")), ignore_errors=True)
        await_remade(cluster, VOTERS)
        load.await_writes(200)
    assert_survives_a_crash(cluster)


def test_any_one_file_is_missed_while_the_cluster_is_idle(start_lab):
    cluster = Cluster(start_lab(5, settings=SMALL_LOG))
    with cluster.lab.client() as client:
        for n in range(60):
            client.call("PUT", f"large{n % 3}", os.urandom(100_000))
    eventually(lambda: (folder_of(cluster, 1) / "checkpoint").exists())
    (folder_of(cluster, 0) / "promise").unlink()
    (folder_of(cluster, 1) / "checkpoint").unlink()
    max(folder_of(cluster, 2).glob("log-*")).unlink()
    os.truncate(folder_of(cluster, 3) / "promise", 0)
    empty(folder_of(cluster, 4))
    await_remade(cluster, VOTERS)
    assert "promise was removed or replaced" in cluster.lab.log(0)
    cluster.await_serving()
    assert_survives_a_crash(cluster)


def test_a_folder_removed_while_its_voter_loads_a_snapshot_is_made_again(start_lab):
    cluster = Cluster(start_lab(5, settings={**SMALL_LOG, "catchup.bytes_per_second": "4MiB"}))
    lab = cluster.lab
    lab.run("wipe", 2)
    with lab.client() as client:
        client.pipeline((("PUT", f"large{n % 80}", os.urandom(100_000)) for n in range(300)), depth=8)
    lab.run("start", 2)
    eventually(lambda: cluster.info(2)["catchup_bytes"] > 500_000)
    empty(folder_of(cluster, 2))
    await_remade(cluster, [2])
    cluster.await_serving()
    assert_survives_a_crash(cluster)


def test_nothing_is_acknowledged_while_three_folders_cannot_be_made_again(start_lab, tmp_path):
    cluster = Cluster(start_lab(5))
    lab = cluster.lab
    before = lab.client().call("PUT", "a", "1")
    lost = [2, 3, 4]
    for node in lost:
        # Swaps the folder for one with other data, which the node must not overwrite.
        other = tmp_path / f"other{node}"
        tidecast("init", "--data", other)
        lab.run("pause", node)
        folder_of(cluster, node).rename(tmp_path / f"moved{node}")
        other.rename(folder_of(cluster, node))
        lab.run("resume", node)
    for node in lost:
        eventually(lambda: "other data has been put in" in lab.log(node))
    assert status(lab)["warnings"]
    eventually(lambda: cluster.info(2)["folder_lost"])
    with cluster.client(0) as client:
        client.socket.settimeout(1)
        client.send("PUT", "b", "2")
        try:
            assert not isinstance(client.receive(), int)
        except socket.timeout:
            pass
    for node in lost:
        assert os.listdir(folder_of(cluster, node)) == ["promise"]
        empty(folder_of(cluster, node))
    await_remade(cluster, lost)
    assert eventually(lambda: lab.client().call("PUT", "c", "3")) > before


@pytest.mark.parametrize("name, wrong, right", [(".", 0o600, 0o700), (".", 0o500, 0o700),
                                                ("promise", 0o400, 0o600)])
def test_a_wrong_mode_for_a_moment_costs_no_file(new_lab, name, wrong, right):
    as_any_user = ("setpriv", "--bounding-set=-dac_override,-dac_read_search") if os.geteuid() == 0 else ()
    lab = new_lab(program=(*as_any_user, TIDECAST))
    lab.up(4)
    cluster = Cluster(lab)
    lab.converge(lab.client().call("PUT", "a", "1"))
    for node in VOTERS:
        (folder_of(cluster, node) / name).chmod(wrong)
    try:
        for node in VOTERS:
            eventually(lambda: cluster.info(node)["folder_lost"])
    finally:
        for node in VOTERS:
            (folder_of(cluster, node) / name).chmod(right)
    for node in VOTERS:
        eventually(lambda: not cluster.info(node)["folder_lost"])
        assert (folder_of(cluster, node) / "log-000000000001").exists() and REMADE not in lab.log(node)
    eventually(lambda: lab.client().call("PUT", "b", "2"))
    assert_survives_a_crash(cluster)


def test_folders_that_0_5_1_had_begun_to_make_again_start(start_lab, tmp_path):
    """write_half_made_folders.py wrote them."""
    shutil.unpack_archive(Path(__file__).parent / "data" / "half-made-by-0.5.tar.xz", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    cluster = Cluster(start_lab(4))
    cluster.run("kill", "all")
    for node in VOTERS:
        shutil.rmtree(folder_of(cluster, node))
        shutil.move(tmp_path / str(node), folder_of(cluster, node))
        tidecast("inspect", folder_of(cluster, node))
    cluster.run("start", "all")
    values = cluster.lab.read(0, *expected["values"], after=expected["sequence"])[1:]
    assert values == [value.encode() for value in expected["values"].values()]
    assert_survives_a_crash(cluster)


@pytest.mark.parametrize("release", ["0.1", "0.2", "0.3", "0.4", "0.5"])
def test_an_old_folder_is_refused_without_its_newest_segment_and_any_spares(tmp_path, release):
    shutil.unpack_archive(Path(__file__).parent / "data" / f"written-by-{release}.tar.gz", tmp_path)
    newest, *spares = sorted(tmp_path.glob("folder/log-*"))[-4:]

    def inspect_without(files):
        for file in files:
            file.rename(tmp_path / file.name)
        result = tidecast("inspect", newest.parent, check=False)
        for file in files:
            (tmp_path / file.name).rename(file)
        return result

    losses = [lost for count in range(4) for lost in itertools.combinations(spares, count)]
    for lost in losses:
        result = inspect_without([newest, *lost])
        assert result.returncode == 1 and "is damaged" in result.stderr, lost
    for lost in losses:  # A blank first spare shows that no segment came after the newest.
        assert inspect_without(lost).returncode == (spares[0] in lost), lost


def test_such_a_folder_stops_its_voter_and_can_still_be_recovered(lab, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data" / "written-by-0.2.tar.gz", tmp_path)
    for spare in sorted(tmp_path.glob("folder/log-*"))[-3:]:
        spare.unlink()
    lab.may_fail.add(2)
    lab.run("kill", 2)
    folder = Path(lab.node(2)["data"])
    shutil.rmtree(folder)
    shutil.move(tmp_path / "folder", folder)
    lab.run("start", 2, check=False)
    eventually(lambda: lab.node(2)["ended"] == "exit 1")
    assert "may have held the log's end" in lab.log(2)
    last = json.loads((tmp_path / "expected.json").read_text())["sequence"]
    assert f"up to {last}." in tidecast(*RECOVER_ALONE, "--data", folder).stdout


def test_a_stop_makes_a_removed_folder_again_or_fails(start_lab, tmp_path):
    cluster = Cluster(start_lab(4))
    lab = cluster.lab
    lab.may_fail = {4}
    last = lab.converge(lab.client().call("PUT", "a", "1"))[0]
    lab.run("pause", "all")
    for node in VOTERS:
        shutil.rmtree(folder_of(cluster, node))
    tidecast("init", "--data", folder_of(cluster, 4))
    for entry in cluster.entries:
        os.kill(entry["pid"], signal.SIGTERM)
    for entry in cluster.entries:
        os.kill(entry["pid"], signal.SIGCONT)
    eventually(lambda: not any(node["up"] for node in lab.status()["nodes"]))
    assert [node["ended"] for node in lab.status()["nodes"]] == ["exit 0"] * 4 + ["exit 1"]
    assert "may lack writes that it confirmed" in lab.log(4)
    empty(folder_of(cluster, 4))
    lab.run("start", "all")
    assert lab.read(0, "a", after=last)[1] == b"1"


@pytest.mark.parametrize("node", [0, 5])
def test_a_removed_table_is_made_again_for_old_and_new_readers(lab, node):
    cluster = Cluster(lab)
    table = Path(cluster.entries[node]["table"])
    with Load(cluster, watch=[node], via="local") as load:
        load.await_reads()
        for file in table.parent.glob(table.name + "*"):
            file.unlink()
        await_remade(cluster, [node])
        load.await_writes()
        load.await_reads()
    lab.converge(lab.client().call("PUT", "new", "value"))
    for via in ("local", "resp"):
        with cluster.reader(node, via) as reader:
            assert first_served(reader, "new") == b"value"


def test_a_tables_folder_is_made_again_with_its_mode(lab):
    folder = Path(lab.node(5)["table"]).parent
    lab.run("stop", 5)
    folder.chmod(0o751)
    lab.run("start", 5)
    lab.read(5, "any")
    folder.rename(folder.with_name("gone"))
    eventually((folder / "table").exists)
    assert folder.stat().st_mode & 0o777 == 0o751


def test_a_folder_in_memory_is_refused_unless_a_setting_allows_it(new_lab):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        lab = new_lab(Path(folder) / "lab")
        lab.may_fail = set(VOTERS)
        refused = lab.up(4, check=False)
        assert refused.returncode != 0 and "storage.allow_volatile" in refused.stderr
        lab.down()
        lab.up(4, settings={"storage.allow_volatile": "true"})
        assert lab.client().call("PUT", "a", "1") > 0
        lab.down()
