"""What a backup holds when nodes fail around it."""
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from harness import eventually, tidecast
from load import Load, count_of
from test_restore import lose_voters, start_voters


def test_a_backup_taken_through_a_fail_over_restores_to_a_state_of_the_replay(lab, tmp_path):
    cluster, backup = Cluster(lab), tmp_path / "backup"

    def back_up():
        return tidecast("backup", "--server", lab.address(5), backup, check=False).returncode == 0

    with Load(cluster, rate=1000, sizes=(0, 4000)) as load, ThreadPoolExecutor() as pool:
        cluster.run("fault", "--drop", 0.05, "--reorder", 0.05)
        load.await_writes(200)
        least = len(load.numbers)
        cluster.outlast_the_bound()
        taking = pool.submit(eventually, back_up)
        cluster.run("kill", cluster.await_primary())
        taking.result()
        load.await_writes(100)
        cluster.run("heal")

    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", backup, "--data", folders[2])
    start_voters(lab, folders)
    for node in (0, 6):
        _, *values = lab.read(node, "count", *load.replay.keys)
        load.replay.check(node, load.replay.keys, values)
        assert count_of(values[0]) >= least
