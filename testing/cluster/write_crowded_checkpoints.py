"""Writes the folders of data/crowded-by-0.5.1-*.tar.xz, with $TIDECAST naming release 0.5.1.

usage: write_crowded_checkpoints.py EMPTY_FOLDER_ON_A_DISK

Each is a primary's folder whose checkpoint holds entries before the removals that made room for them, so
that release cannot load it. The writes race the scan, so each case is tried until it works.
"""
import itertools
import json
import shutil
import sys
from pathlib import Path

from harness import Lab, eventually, tidecast
from resp_client import ReplyError

MIB = 1 << 20
# A scan takes values in the order of their sizes. The two largest take a whole page each.
COLD, WARM, SHORT, REPORT, LONG = 8000, 16_000, 20_000, 133_200, 200_000


class Stage:
    def __init__(self, lab):
        self.lab, self.primary = lab, lab.primary()
        self.client, self.folder = lab.client(), Path(lab.node(self.primary)["data"])
        self.turns = itertools.count()

    def puts(self, prefix, count, size):
        byte = bytes([next(self.turns) % 256])
        return [("PUT", f"{prefix}{number}", byte * size) for number in range(count)]

    def write(self, commands):
        """Returns how many were taken."""
        for command in commands:
            self.client.send(*command)
        return sum(not isinstance(self.client.receive(), ReplyError) for _ in commands)

    def scanned(self):
        return sum(file.stat().st_size for file in self.folder.glob("checkpoint*.tmp"))

    def fill_until_a_scan(self):
        """Returns the number of cold values."""
        colds = self.write(self.puts("cold", 10_000, COLD))
        while not self.scanned():
            self.write(self.puts("cold", 50, COLD))
        return colds

    def await_scan(self, size):
        eventually(lambda: self.scanned() >= size or (self.folder / "checkpoint").exists())

    def replace_colds(self, colds, reports):
        removals = [("REMOVE", f"cold{colds - 1 - number}") for number in range(reports * 34)]
        return removals + self.puts("report", reports, REPORT)


def stalled_commits(stage):
    colds = stage.fill_until_a_scan()
    stage.await_scan(9 * MIB)
    standbys = ",".join(str((stage.primary + step) % 5) for step in (1, 2, 3))
    stage.lab.run("pause", standbys, "--for", "1s", "--no-wait")
    stage.write(stage.replace_colds(colds, 28))


def stopped_writes(stage):
    stage.write(stage.puts("warm", 1200, WARM))
    colds = stage.fill_until_a_scan()
    stage.write(stage.puts("warm", 1200, WARM + 1))
    stage.await_scan(colds * (COLD + 30) + MIB)
    stage.write(stage.replace_colds(colds, 40))


def shrunken_values(stage):
    def rewrite(extra):
        stage.write(stage.puts("warm", 2000, WARM + extra) + stage.puts("long", 60, LONG + extra))

    rewrite(0)
    colds = stage.fill_until_a_scan()
    rewrite(1)
    stage.await_scan(colds * (COLD + 30) + MIB)
    stage.write(stage.puts("long", 60, LONG) + stage.puts("long", 60, SHORT))
    stage.write(stage.puts("report", 52, REPORT))


def try_case(case, memory, out):
    lab = Lab(out / "lab")
    settings = {"storage.checkpoint_after": f"{memory + 8}MiB", "storage.retain_log": "2MiB",
                "timers.election": "5s"}
    lab.up(4, memory=f"{memory}MiB", settings=settings)
    try:
        stage = Stage(lab)
        case(stage)
        eventually((stage.folder / "checkpoint").exists)
        sequence, state_hash = lab.converge()
        lab.run("kill", "all")
        failure = tidecast("restore", stage.folder / "checkpoint", "--log", stage.folder, "--data",
                           lab.dir / "restored", check=False).stderr
        print(case.__name__, failure or "loads")
        if "not fit" not in failure:
            return False
        kept = out / case.__name__.replace("_", "-")
        shutil.move(stage.folder, kept / "folder")
        expected = {"memory": f"{memory}MiB", "sequence": sequence, "hash": state_hash.decode()}
        (kept / "expected.json").write_text(json.dumps(expected, indent=1))
        return True
    finally:
        lab.down()
        shutil.rmtree(lab.dir)


if __name__ == "__main__":
    for each, mebibytes in (stalled_commits, 32), (stopped_writes, 64), (shrunken_values, 112):
        while not try_case(each, mebibytes, Path(sys.argv[1])):
            pass
