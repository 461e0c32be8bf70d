"""Voters whose disks are nearly full, or slow."""
import os
import shutil

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster, names
from harness import eventually, tidecast
from loop_disk import loop_disk
from operating import BRISK, can_stop, status
from test_catch_up import MIB
from test_disk_faults import fill_up, write_some


def test_a_disk_that_is_filling_shows_in_status_and_the_metrics(start_lab, tmp_path):
    with loop_disk(tmp_path / "disk.img", tmp_path / "disk", "256M") as disk:
        lab = start_lab(5, "--data", disk.folder, settings=SMALL_LOG)
        cluster = Cluster(lab)
        assert cluster.info(1)["troubles"] == 0
        # The figure is measured at intervals, and its first may predate the other voters' files.
        eventually(lambda: cluster.info(1)["disk_free_bytes"] == shutil.disk_usage(disk.folder).free)
        with open(disk.folder / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, cluster.info(1)["disk_free_bytes"] - (10 << 20))
        eventually(lambda: "its disk is filling" in str(status(lab)["warnings"]))
        assert cluster.info(1)["troubles"] == 1 and cluster.info(1)["disk_free_bytes"] < 11 << 20
        (disk.folder / "filler").unlink()
        eventually(lambda: cluster.info(1)["troubles"] == 0)
        lab.down()


def test_can_stop_knows_of_a_disk_that_fails_while_nobody_writes(start_lab, tmp_path):
    with loop_disk(tmp_path / "disk.img", tmp_path / "data" / "node-1", "256M") as disk:
        (disk.folder / "lost+found").rmdir()
        lab = start_lab(5, "--data", tmp_path / "data", settings={**BRISK, **STEADY, **SMALL_LOG})
        if lab.primary() == 1:
            tidecast("handover", "--server", lab.address(1), 0)
        spare, asked = [node for node in (2, 3, 4) if node != lab.primary()][:2]
        lab.run("stop", spare)
        eventually(lambda: can_stop(lab, asked))
        disk.turn_read_only()
        eventually(lambda: "its disk fails writes" in str(status(lab)["warnings"]))
        assert not can_stop(lab, asked)
        lab.run("kill", "all")
        lab.down()


def test_can_stop_counts_no_voter_that_has_paused_its_log(start_lab, tmp_path):
    with loop_disk(tmp_path / "disk.img", tmp_path / "data" / "node-1", "40M") as disk:
        (disk.folder / "lost+found").rmdir()
        lab = start_lab(5, "--data", tmp_path / "data",
                        settings={**BRISK, **STEADY, **SMALL_LOG, **SMALL_BUFFER})
        if lab.primary() == 1:
            tidecast("handover", "--server", lab.address(1), 0)
        spare, asked = [node for node in (2, 3, 4) if node != lab.primary()][:2]
        lab.run("stop", spare)
        eventually(lambda: can_stop(lab, asked))
        fill_up(disk.folder)
        eventually(lambda: write_some(lab, 100, 100_000, keys=100) and lab.info(1)["log_paused"])
        assert not can_stop(lab, asked)
        lab.run("kill", "all")
        lab.down()


def test_a_standby_with_a_slow_disk_serves_reads_and_confirms_again_later(start_lab):
    lab = start_lab(5, "--machine-faults", settings={**SMALL_BUFFER, **SMALL_LOG, **STEADY})
    cluster = Cluster(lab)
    lab.run("disk", 3, "--sync-delay", "1s")
    with lab.client() as client:
        for n in range(64):
            last = client.pipeline(("PUT", f"large{k}", bytes([n]) * (MIB // 16)) for k in range(16))[-1]
            assert lab.read(3, "large15", after=last)[1][0] == n
        # Its disk takes at most 2 MiB with each sync.
        assert cluster.info(3)["syncs"] < 32
    assert "its disk cannot keep up" in cluster.info(3)["trouble"] or "resumes" in lab.log(3)
    assert cluster.info(3)["snapshot_catchups"] == cluster.info(3)["log_catchups"] == 0

    lab.run("disk", 3, "--sync-delay", 0)
    eventually(lambda: cluster.info(3)["troubles"] == 0)
    lab.run("kill", names([1, 2]))
    last = eventually(lambda: lab.client().call("PUT", "limit", "set"))
    lab.run("kill", names([0, 3, 4]))
    tidecast("inspect", cluster.entries[3]["data"])
    lab.run("start", names(VOTERS))
    assert lab.read(3, "limit", after=last)[1] == b"set"


def test_two_standbys_with_slow_disks_do_not_hold_up_an_election(start_lab):
    lab = start_lab(4, "--machine-faults", memory="128MiB")
    cluster = Cluster(lab)
    primary = cluster.await_primary()
    standbys = [voter for voter in VOTERS if voter != primary]
    lab.run("disk", names(standbys[:2]), "--sync-delay", "300ms")
    with cluster.client(primary) as client:
        for _ in range(400):
            client.call("PUT", "churn", os.urandom(100_000))
    lab.run("kill", primary)
    eventually(lambda: any(cluster.info(voter)["role"] == "primary" for voter in standbys), 3)


def test_two_syncs_that_are_each_in_time_make_no_disk_overdue(start_lab):
    """The first batch of a segment, as after a start, is followed by a sync of the promise."""
    lab = start_lab(4, "--machine-faults", settings={"timers.sync_overdue": "2s"})
    last = lab.client().call("PUT", "limit", "set")
    lab.run("kill", "all")
    lab.run("disk", names(VOTERS), "--sync-delay", "1100ms")
    lab.run("start", "all")
    eventually(lambda: lab.info(0)["serving"])
    assert lab.read(0, "limit", after=last)[1] == b"set"
    assert not any("its disk does not answer" in lab.log(voter) for voter in VOTERS)
