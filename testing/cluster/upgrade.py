"""The upgrade runbook, from the release that $OLDER_TIDECAST names. scripts/try-upgrade runs this."""
import os
import shutil
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, Cluster, LocalReader, first_served
from harness import TIDECAST, eventually, run, tidecast
from load import Load
from operating import BRISK, can_stop
from resp_client import ReplyError

OLDER = Path(os.environ["OLDER_TIDECAST"])


class Rollout(Cluster):
    """A lab that starts on the older release. Its nodes all run one path, which is replaced as apt would."""

    def __init__(self, new_lab, folder):
        self._installed = folder / "tidecast"
        shutil.copy(OLDER, self._installed)
        settings = {**SMALL_BUFFER, **BRISK, "storage.checkpoint_after": "4MiB"}
        new_lab(folder / "lab", program=[self._installed]).up(6, settings=settings)
        super().__init__(new_lab(folder / "lab", program=[OLDER]))

    def restart(self, node, program, load=None, verb="stop"):
        """With a load, the node misses more than the primary keeps for repair."""
        eventually(lambda: can_stop(self.lab, node, asked=(node + 1) % len(self.nodes)))
        self.run(verb, node)
        if load:
            load.await_writes(150)
        self._installed.unlink()
        shutil.copy(program, self._installed)
        self.run("start", node)
        self.await_serving([node])
        info = self.info(node)
        assert info["version"] == tidecast("--version", program=[program]).stdout.strip()
        assert not load or info["log_catchups"] + info["snapshot_catchups"] > 0

    def hand_over(self, node):
        eventually(lambda: self.call(self.await_primary(), "HANDOVER", node) == node)


@pytest.fixture
def cluster(new_lab, tmp_path):
    return Rollout(new_lab, tmp_path)


def heavy_load(cluster):
    return Load(cluster, sizes=(10_000, 30_000))


def test_no_write_is_lost_or_doubled(cluster):
    with heavy_load(cluster) as load:
        primary = cluster.await_primary()
        for node in sorted(reversed(cluster.nodes), key=lambda node: node == primary):
            cluster.restart(node, TIDECAST, load)
        load.await_reads()
    assert cluster.total("malformed_frames") == cluster.total("hash_mismatches") == 0


def test_the_releases_lead_repair_and_refill_each_other(cluster):
    with heavy_load(cluster) as load:
        for node in (6, 4, 3):
            cluster.restart(node, TIDECAST)
        for primary in (4, 0):
            cluster.hand_over(primary)
            cluster.run("fault", "--drop", 0.05)
            load.await_writes(100)
            cluster.run("heal")
            # Each replica is the other's donor.
            for node, program in [(5, OLDER), (6, TIDECAST), (1, OLDER), (3, TIDECAST)]:
                cluster.restart(node, program, load, "wipe" if node in cluster.replicas else "kill")
        load.await_reads()
    assert cluster.total("malformed_frames") == cluster.total("hash_mismatches") == 0


def test_each_release_s_commands_work_on_the_other_s_nodes(cluster, tmp_path):
    cluster.restart(6, TIDECAST)
    for program, node in [(OLDER, 6), (TIDECAST, 5)]:
        def command(*words, **options):
            server = cluster.lab.address(node)
            return tidecast(*words, "--server", server, program=[program], **options).stdout

        command("import", "-", input=f"key,value\nk,{node}\n")
        eventually(lambda: f"k,{node}" in command("export", "-", "--format", "csv", check=False))
        assert f'put "k" "{node}"' in command("changes", "--from", 1) and "Primary  node" in command("status")
        command("backup", tmp_path / f"backup{node}")
        tidecast("restore", tmp_path / f"backup{node}", "--data", tmp_path / f"data{node}")


def test_an_older_local_reader_follows_its_node_or_refuses(cluster):
    table = cluster.entries[6]["table"]
    with LocalReader(table, beside=OLDER) as reader:
        cluster.lab.converge(cluster.lab.client().call("PUT", "k", "before"))
        assert first_served(reader, "k") == b"before"
        cluster.restart(6, TIDECAST)
        cluster.lab.converge(cluster.lab.client().call("PUT", "k", "after"))

        opening = run(OLDER.with_name("test_reader"), table, input="", check=False)
        if opening.returncode == 0:
            assert first_served(reader, "k") == b"after"
            print("The table's format is unchanged: older readers go on serving.")
        else:
            assert "this reader knows only format" in opening.stderr
            refusal = reader.read("k")
            assert isinstance(refusal, ReplyError) and refusal.code == "STALE"
            print(f"The table's format changed. An open reader gets '{refusal}', and open():",
                  opening.stderr)
