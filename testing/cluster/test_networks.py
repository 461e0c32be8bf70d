"""Two networks, multicast, and interfaces that change under a running node."""
import subprocess

import pytest

from cluster import LINKS, STEADY, Cluster
from harness import NEEDS_ROOT, eventually, run, tidecast
from load import Load
from operating import status


def in_namespace_of(lab, node, *command):
    return run("nsenter", "--target", lab.node(node)["pid"], "--net", *command)


def assert_carries_on(load):
    load.await_writes(100)
    load.await_reads()


@pytest.mark.parametrize("link", LINKS)
def test_losing_either_network_or_different_frames_on_each_opens_no_gap(start_lab, link):
    # A long heartbeat, and so a long wait for the other side: a busy machine may stall one switch.
    timers = {"timers.heartbeat": "200ms", "timers.staleness": "5s", "timers.election": "3s"}
    lab = start_lab(6, "--networks", 2, "--link", link, settings=timers)
    cluster = Cluster(lab)
    with Load(cluster, rate=1000) as load:
        gaps, requests = cluster.total("gaps"), cluster.total("repair_requests_sent")
        faults = [[("outage", "--network", "a")], [("outage", "--network", "b")],
                  [("fault", "--network", "a", "--drop", 0.3)],
                  [("fault", "--network", "b", "--corrupt", 0.3)],
                  [("fault", "--network", "a", "--to", "1,2,5", "--drop", 0.2),
                   ("fault", "--network", "b", "--to", "0,3,4,6", "--drop", 0.2)]]
        for commands in faults:
            for command in commands:
                lab.run(*command)
            assert_carries_on(load)
            lab.run("heal")
            assert_carries_on(load)
        assert (cluster.total("gaps"), cluster.total("repair_requests_sent")) == (gaps, requests)
        # A node is `busy` when it loses its core in the middle of a write, whatever the networks do.
        assert not any(reasons.keys() - {"busy"} for reasons in load.refused.values())
        assert cluster.total("replayed_frames") == 0


@pytest.mark.parametrize("dead", "ab")
def test_status_names_a_dead_network_and_catch_up_takes_the_other(start_lab, dead):
    lab = start_lab(6, "--networks", 2, settings=STEADY)
    cluster = Cluster(lab)

    def screen():
        return tidecast("status", "--server", lab.address(0), check=False).stdout

    with Load(cluster) as load:
        lab.run("outage", "--network", dead)
        eventually(lambda: f"Network {dead.upper()} is dead at node 0 and 6 more" in screen())
        assert f"network {dead.upper()} is dead" in lab.log(5)
        lab.run("wipe", "2,6")
        lab.run("start", "2,6")
        cluster.await_serving()
        assert_carries_on(load)
        lab.run("heal")
        eventually(lambda: "is dead" not in screen())


@pytest.mark.parametrize("network, fault, path", [("b", ["--drop", 0.9], "from node 1 to 0"),
                                                  ("b", ["--from", 6, "--drop", 1], "from node 6 to 0"),
                                                  ("a", ["--from", 2, "--drop", 1], "from node 2 to 0")])
def test_status_warns_of_a_network_that_could_not_carry_the_cluster_alone(start_lab, network, fault, path):
    lab = start_lab(6, "--networks", 2, settings=STEADY)

    def warnings():
        return [warning for warning in status(lab)["warnings"] if warning.startswith("Network")]

    with Load(Cluster(lab), rate=1000):
        lab.run("fault", "--network", network, *fault)
        expected = f"Network {network.upper()} could not carry the cluster alone: it loses frames {path}"
        eventually(lambda: any(warning.startswith(expected) for warning in warnings()), 30)
        assert lab.info(0)["lossy_networks"] & {"a": 1, "b": 2}[network]
        lab.run("heal")
        eventually(lambda: not warnings(), 30)


@pytest.mark.parametrize("narrow, wide", ["AB", "BA"])
def test_status_names_the_network_that_is_narrow(start_lab, narrow, wide):
    lab = start_lab(5, "--networks", 2)
    lab.run("fault", "--network", narrow.lower(), "--mtu", 1500)
    expected = f"network {narrow} brings it only smaller frames than {wide}"
    eventually(lambda: expected in str(status(lab)["warnings"]))
    lab.run("heal")
    eventually(lambda: "smaller frames" not in str(status(lab)["warnings"]))


def test_what_both_networks_lose_is_repaired(start_lab):
    lab = start_lab(6, "--networks", 2, settings=STEADY)
    cluster = Cluster(lab)
    with Load(cluster, rate=1000) as load:
        lab.run("fault", "--drop-burst", 20, "--to", "replicas")
        eventually(lambda: cluster.total("repair_requests_sent") > 0)
        assert_carries_on(load)


@NEEDS_ROOT
@pytest.mark.parametrize("link", LINKS)
def test_a_node_follows_its_interface_through_changes(start_lab, link):
    lab = start_lab(6, "--link", link, "--fabric", "bridge", settings=STEADY)
    cluster = Cluster(lab)
    with Load(cluster) as load:
        for node in (0, 5):
            in_namespace_of(lab, node, "ip", "link", "set", "frames0", "address", f"02:00:00:00:99:0{node}")
            eventually(lambda: "the address of frames0 changed" in lab.log(node))
            assert_carries_on(load)
        for node in (0, 6):
            # The name passes to a new interface on the same cable.
            for command in ["set frames0 down", "set frames0 name cable", "set cable up",
                            "add frames0 link cable up type macvlan"]:
                in_namespace_of(lab, node, "ip", "link", *command.split())
            eventually(lambda: "reopened the link on frames0" in lab.log(node))
            assert_carries_on(load)


@NEEDS_ROOT
def test_nodes_start_and_take_and_give_snapshots_without_interface_a(start_lab):
    lab = start_lab(6, "--networks", 2, settings=STEADY)
    cluster = Cluster(lab)
    lab.client().call("PUT", "victim", "to be damaged")
    for node in (2, 6):
        for command in ["link set frames0 down", "link set frames0 name gone", "address flush dev catchup0"]:
            in_namespace_of(lab, node, "ip", *command.split())
        lab.run("kill", node)
        lab.run("start", node)
        cluster.await_serving()
    for node in (6, 5):  # Each is the other's first donor.
        eventually(lambda: all(entry["serving"] == "1" for entry in cluster.directory().values()))
        cluster.damage(node, b"to be damaged")
        eventually(lambda: cluster.directory()[node]["snapshot_catchups"] == "1")
    eventually(lambda: cluster.info(6)["snapshots_given"] == 1, 20)


@NEEDS_ROOT
def test_a_multicast_cluster_sends_no_broadcast(start_lab):
    lab = start_lab(6, settings={"multicast": "239.192.7.9"})
    with Load(Cluster(lab)):
        assert "01:00:5e:40:07:09" in in_namespace_of(lab, 5, "ip", "maddress", "show", "frames0").stdout
        capture = in_namespace_of(lab, 5, "tshark", "-i", "frames0", "-f", "ether proto 0x88b5 and multicast",
                                  "-c", 200, "-T", "fields", "-e", "eth.dst")
        assert set(capture.stdout.split()) == {"01:00:5e:40:07:09"}


@NEEDS_ROOT
def test_a_link_that_is_opened_again_stays_in_its_multicast_group(start_lab):
    lab = start_lab(5, settings={"multicast": "239.192.7.9"})
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read line"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as elsewhere:
        elsewhere.stdout.readline()
        # It keeps its index, since the other namespace is empty.
        in_namespace_of(lab, 5, "ip", "link", "set", "frames0", "netns", elsewhere.pid)
        eventually(lambda: "the interface frames0 was removed" in lab.log(5))
        run("nsenter", "--target", elsewhere.pid, "--net", "ip", "link", "set", "frames0", "netns",
            lab.node(5)["pid"], "up")
    eventually(lambda: "reopened the link on frames0" in lab.log(5))
    assert "01:00:5e:40:07:09" in in_namespace_of(lab, 5, "ip", "maddress", "show", "frames0").stdout
