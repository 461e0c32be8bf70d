"""`configure` tells new nodes which cluster is theirs, and running it again strands no cluster."""
import shutil

from cluster import STEADY, VOTERS, always
from harness import NEEDS_ROOT, eventually, tidecast
from test_deployed import deploy, replicates  # noqa: F401

pytestmark = NEEDS_ROOT


def kill(cluster, nodes):
    for node in nodes:
        cluster.processes[node].kill()
        cluster.processes[node].wait()


def redeploy(cluster, nodes):
    kill(cluster, nodes)
    for node in nodes:
        cluster.copy_files(node, "*")
        cluster.start(node)


def replace_replica(cluster):
    (cluster.etc(5) / "../var/cluster").unlink(missing_ok=True)
    redeploy(cluster, [5])


def found_again(cluster, *on_voter_0):
    kill(cluster, VOTERS)
    for voter in VOTERS:
        shutil.rmtree(cluster.data(voter))
        tidecast(*(on_voter_0 if voter == 0 else ["init"]), "--data", cluster.data(voter))
        cluster.start(voter)
    return cluster.id()


def await_all(cluster):
    eventually(lambda: all(cluster.info(node)["serving"] for node in cluster.nodes))


def test_an_empty_replica_follows_a_restore_only_once_configure_has_its_id(deploy):  # noqa: F811
    cluster = deploy(settings=STEADY)
    assert replicates(cluster, "live")
    live = cluster.id()
    cluster.command("backup", cluster.folder / "backup")
    restored = found_again(cluster, "restore", cluster.folder / "backup")
    replace_replica(cluster)
    always(lambda: not cluster.info(5)["serving"], 3)
    eventually(lambda: f"begins with {live}, and hears only cluster {restored}" in cluster.log(5))

    assert f"begins with {live[:8]}" in cluster.configure().stderr
    redeploy(cluster, VOTERS)
    assert cluster.id() == restored and cluster.warns(f"--cluster {restored}")
    assert cluster.warns("restart the voters")

    cluster.configure("--cluster", restored)
    assert f"begins with {restored}" in cluster.configure().stderr
    redeploy(cluster, cluster.nodes)
    await_all(cluster)
    assert not cluster.warns("--cluster")


def test_a_second_founding_with_the_same_settings_is_another_cluster(deploy):  # noqa: F811
    cluster = deploy(settings=STEADY)
    first = cluster.id()
    second = found_again(cluster, "init")
    assert first != second and first[:8] == second[:8]
    redeploy(cluster, [5])
    eventually(lambda: f"bound to cluster {first}" in cluster.log(5))
    assert not cluster.info(5)["serving"]


def test_configure_makes_up_no_id_for_a_cluster_that_may_exist(deploy):  # noqa: F811
    cluster = deploy(settings=STEADY)
    (cluster.site / "cluster.prefix").unlink()  # As release 0.6.0 left the folder.
    assert "these settings name no cluster" in cluster.configure().stderr
    replace_replica(cluster)
    await_all(cluster)

    assert "warning" not in cluster.configure("--cluster", cluster.id()).stderr
    replace_replica(cluster)
    await_all(cluster)

    (cluster.site / "cluster.prefix").unlink()
    cluster.configure("--cluster", "new")  # A mistake, which the members outlast.
    redeploy(cluster, cluster.nodes)
    await_all(cluster)
    assert cluster.warns(f"--cluster {cluster.id()}")


def test_a_repeated_cluster_new_draws_no_other_prefix(tmp_path):
    (tmp_path / "hosts").write_text("".join(f"10.9.0.{n + 1} eth1\n" for n in range(5)))
    command = ("configure", "hosts", "--out", "site", "--memory", "8MiB", "--cluster", "new")
    tidecast(*command, cwd=tmp_path)
    prefix = (tmp_path / "site/cluster.prefix").read_text()
    assert "already names a cluster" in tidecast(*command, cwd=tmp_path, check=False).stderr
    assert (tmp_path / "site/cluster.prefix").read_text() == prefix


def test_status_says_why_an_empty_voter_with_half_an_id_holds_up_a_start(deploy):  # noqa: F811
    cluster = deploy(settings=STEADY)
    whole = cluster.id()
    kill(cluster, cluster.nodes)
    shutil.rmtree(cluster.data(2))
    settings = cluster.etc(2) / "node.toml"
    settings.write_text(settings.read_text().replace(whole, whole[:8]))
    for voter in VOTERS:
        cluster.start(voter)

    def advice():
        return cluster.command("status", check=False).stdout

    eventually(lambda: "Node 2 says: this node is empty" in advice())
    assert "they elect a primary" not in advice()
