"""A primary that clients or the other site cannot use gives way, or can be moved."""
import pytest

from cluster import VOTERS
from deployed import Deployed
from harness import NEEDS_ROOT, eventually, run, tidecast
from test_sites import put_at_both, start_sites  # noqa: F401

pytestmark = NEEDS_ROOT


@pytest.fixture
def site():
    with Deployed() as deployed:
        deployed.deploy(settings={"timers.election": "1s"})
        yield deployed
        deployed.print_logs()


def leader(site, among=VOTERS):
    return eventually(lambda: [voter for voter in among if site.info(voter)["role"] == "primary"])[0]


def others(voter):
    return [other for other in VOTERS if other != voter]


def test_a_primary_whose_client_link_is_up_but_carries_nothing_gives_way(site):
    old = leader(site)
    run("ip", "route", "delete", "local", site.ip(old), "table", "local")
    new = leader(site, others(old))
    eventually(lambda: site.client(new).call("PUT", "k", "v"))
    eventually(lambda: site.warns("cannot reach its client port", new))


def test_trying_each_others_client_ports_opens_no_connection(site):
    def accepted():
        with open("/proc/thread-self/net/snmp") as counters:
            names, values = (line.split() for line in counters if line.startswith("Tcp:"))
        return [int(values[names.index(name)]) for name in ("ActiveOpens", "PassiveOpens")]

    tried, opened = accepted()
    eventually(lambda: accepted()[0] >= tried + 100)
    assert accepted()[1] < opened + 50


def test_a_voter_with_another_hosts_certificate_is_named_and_does_not_keep_the_role(site):
    first = leader(site)
    wrong = others(first)[0]
    for name in ("node.pem", "node.key"):
        (site.etc(wrong) / name).write_text((site.etc(5) / name).read_text())
    assert "not for this node's address" in site.check(wrong).stderr
    assert not site.reload(wrong)
    site.processes[wrong].terminate()
    site.processes[wrong].wait(60)
    site.start(wrong)
    eventually(lambda: site.warns("certificate is for another address", first))
    eventually(lambda: all(node["state"] == "serving" for node in site.status(first)["nodes"]))
    site.processes[first].terminate()
    leader(site, others(first)[1:])


def test_an_operator_moves_a_primary_that_refuses_their_login(site):
    old = leader(site)
    (site.etc(old) / "passwords").write_text(f"somebody admin {'e1' * 24}\n")
    assert site.reload(old)
    new = others(old)[2]
    assert f"Node {new} is primary" in site.command("handover", new).stdout
    assert leader(site, others(old)) == new


@pytest.mark.parametrize("struck", [0, 1], ids=["live", "warm"])
def test_a_primary_without_a_route_to_the_other_site_gives_way(start_sites, struck):  # noqa: F811
    labs = start_sites(strict="yes")
    put_at_both(labs[0], "k")
    lab = labs[struck]
    old = lab.primary()
    run("nsenter", "--target", lab.node(old)["pid"], "--net", "ip", "route", "add", "blackhole", "10.1.255.1")
    eventually(lambda: lab.primary() != old)
    put_at_both(labs[0], "k")


def test_a_cut_link_moves_no_primary_and_stops_no_election(start_sites):  # noqa: F811
    live, warm, link = start_sites()
    put_at_both(live, "k")
    link("cut")
    eventually(lambda: live.info(live.primary())["site_silence_ms"] > 8000)
    link("heal")
    put_at_both(live, "k")
    assert not any(lab.info(voter)["health_handovers"] for lab in (live, warm) for voter in VOTERS)
    link("cut")
    eventually(lambda: all(live.info(voter)["site_lines_open"] == 0 for voter in VOTERS))
    live.run("kill", "primary")
    eventually(lambda: live.client().call("PUT", "k", "v"))


def test_configure_gives_no_new_host_the_certificate_of_the_one_that_it_replaces(tmp_path):
    def configure(last):
        (tmp_path / "hosts").write_text("".join(f"10.0.0.{host} eth1\n" for host in (1, 2, 3, 4, last)))
        return tidecast("configure", tmp_path / "hosts", "--out", tmp_path, "--memory", "8MiB", check=False)

    def issue(host):
        run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=own", "-addext",
            f"subjectAltName=IP:10.0.0.{host}", "-keyout", "node.key", "-out", "node.pem",
            cwd=tmp_path / "node-4")

    configure(5)
    issue(5)
    assert configure(5).returncode == 0
    for _ in range(2):
        refused = configure(6)
        assert refused.returncode == 1 and "former host" in refused.stderr
    issue(6)
    assert configure(6).returncode == 0
