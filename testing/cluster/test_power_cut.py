"""Every node stops at once, and the voters' file system forgets what was not synced."""
import pytest

from cluster import SMALL_LOG, Cluster
from load import Load
from loop_disk import loop_disk


@pytest.fixture
def disk(tmp_path):
    with loop_disk(tmp_path / "disk.img", tmp_path / "disk", "1G") as disk:
        yield disk


def test_a_cut_keeps_only_what_was_synced(disk):
    (disk.folder / "unsynced").write_text("lost")
    disk.cut_power()
    assert not (disk.folder / "unsynced").exists()


@pytest.mark.parametrize("settings", [{}, SMALL_LOG], ids=["log", "checkpoints"])
def test_no_acknowledged_write_is_lost(disk, start_lab, settings):
    lab = start_lab(5, "--data", disk.folder, settings=settings)
    with Load(Cluster(lab), rate=1000, sizes=(0, 3000)) as load:
        for _ in range(3):
            load.await_writes(700)
            lab.run("kill", "all")
            disk.cut_power()
            lab.run("start", "all")
        load.await_writes()
        load.await_reads()
