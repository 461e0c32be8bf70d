"""/metrics and /ready on a running cluster, and the example alert rules against them."""
import http.client
import re
from contextlib import closing
from pathlib import Path

from harness import NEEDS_ROOT, eventually, run

RULES = (Path(__file__).parents[2] / "packaging/alerts.yml").read_text()


def fetch(lab, node, path):
    with closing(http.client.HTTPConnection("127.0.0.1", lab.node(node)["metrics_port"], 30)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def scrape(lab, node):
    status, text = fetch(lab, node, "/metrics")
    assert status == 200
    samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    assert len(samples) == len(dict(samples))
    return {name: float(value) for name, value in samples}


def test_metrics_follow_the_node(lab):
    number = lab.client().call("PUT", "k", "v")
    client = lab.client(5, patience=10)
    before = client.info()["reads_served"]
    client.pipeline([("READAFTER", number, "k")] * 7)
    eventually(lambda: scrape(lab, 5)["tidecast_reads_served_total"] == before + 7)
    samples = scrape(lab, 5)
    assert samples["tidecast_keys"] == 1 and samples["tidecast_applied_seq"] == number
    assert any('role="replica"' in name for name in samples)


def test_ready_fails_while_a_replica_is_cut_off(lab):
    eventually(lambda: fetch(lab, 5, "/ready") == (200, "serving\n"))
    lab.run("partition", 5)
    eventually(lambda: fetch(lab, 5, "/ready")[0] == 503)
    assert re.fullmatch(r"refusing: \w+\n", fetch(lab, 5, "/ready")[1])
    assert scrape(lab, 5)["tidecast_serving"] == 0
    lab.run("heal")
    eventually(lambda: fetch(lab, 5, "/ready")[0] == 200)


@NEEDS_ROOT
def test_frames_that_the_interface_refuses_are_counted(lab):
    assert lab.info(5)["send_drops"] == 0
    run("nsenter", "--target", lab.node(5)["pid"], "--net", "ip", "link", "set", "frames0", "down")
    eventually(lambda: scrape(lab, 5)["tidecast_send_drops_total"] > 0)


def test_failed_guards_are_counted(lab):
    client = lab.client(primary := lab.primary())
    client.call("PUT", "k", "v")
    client.send(*client.once("desk", 1), "EQUALS", "k", 0, "w")
    assert client.receive().code == "GUARD"
    eventually(lambda: scrape(lab, primary)["tidecast_failed_guards_total"] == 1)


def test_alert_rules_name_only_metrics_that_exist(lab):
    named = set(re.findall(r"tidecast_(?!site_)\w+", RULES))  # test_sites.py has the others.
    named.remove("tidecast_certificate_expiry_timestamp_seconds")  # Only with TLS: see test_deployed.py.
    named -= {"tidecast_archived_seq", "tidecast_archive_gap_timestamp_seconds"}  # The archiver's own.
    assert named and named <= {name.split("{")[0] for name in scrape(lab, lab.primary())}


def test_a_dead_node_pages_whatever_its_role():
    rules = RULES.split("- alert:")
    assert any('expr: up{job="tidecast"} == 0\n' in rule and "severity: page" in rule for rule in rules)


def documented(heading):
    page = (Path(__file__).parents[2] / "docs/reference/metrics.md").read_text()
    rows = page.split(f"## {heading}\n")[1].split("\n## ")[0]
    return set(re.findall(r"`(\w+)`", " ".join(re.findall(r"(?m)^\|(.*?)\|", rows)))) - {"INFO"}


def test_the_manual_lists_every_metric_under_its_kind(lab):
    primary = lab.primary()
    counters = set(re.findall(r"tidecast_(\w+)_total", " ".join(scrape(lab, primary))))
    counters = {name.replace("_seconds", "_us") for name in counters}
    assert documented("Counts") == counters
    assert documented("State") == lab.info(primary).keys() - counters - documented("Two sites")
