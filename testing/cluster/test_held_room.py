"""The room that a voter holds for its next checkpoint, beside a program that keeps filling the disk."""
import subprocess
import sys

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY
from harness import NEEDS_ROOT, eventually, open_bug
from loop_disk import loop_disk
from test_disk_faults import write_some

pytestmark = NEEDS_ROOT

LOGGER = """
import os, sys, time
file, size = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), 0
while True:
    try:
        os.posix_fallocate(file, size, 1 << 19)
        size += 1 << 19
    except OSError:
        time.sleep(0.002)
"""


def test_a_program_that_keeps_writing_takes_no_checkpoints_room(new_lab, tmp_path):
    def overwrite():
        return write_some(lab, 100, 100_000, keys=100)

    def lacks_room():
        return any("checkpoint" in line and "No space left" in line for line in lab.log(4).splitlines())

    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "200M") as disk:
        lab.up(4, settings={**SMALL_LOG, **SMALL_BUFFER, **STEADY})
        eventually(lambda: overwrite() and int(lab.info(4)["checkpoints"]) > 2)
        assert not lacks_room()
        with subprocess.Popen([sys.executable, "-c", LOGGER, disk.folder / "ballast"]) as logger:
            try:
                has_lacked = any(eventually(overwrite) and lacks_room() for _ in range(100))
            finally:
                logger.kill()
        (disk.folder / "ballast").unlink()
        lab.converge(eventually(overwrite))
        with open_bug("K1182"):
            assert not has_lacked
