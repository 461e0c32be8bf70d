"""`tidecast bench` on a real lab. These assert counts and right answers, never speed."""
import json
import subprocess
import time
from pathlib import Path

import pytest
from cluster import VOTERS, Cluster, own_cores
from harness import TIDECAST, eventually, tidecast

LOAD = ["--keys", 20000, "--writes", 2000, "--reads", 2000, "--seconds", 0.3, "--json"]


def bench(*arguments):
    report = json.loads(tidecast("bench", *LOAD, *arguments).stdout)
    assert report["wrong_answers"] == 0
    return report


@pytest.mark.parametrize("workload, via, connections",
                         [("fields", "local", 1), ("records", "resp", 2), ("fills", "local", 4),
                          ("trading", "local", 8), ("trading", "resp", 2)])
def test_workloads_report_every_field(lab, workload, via, connections):
    report = bench("--dir", lab.dir, "--workload", workload, "--via", via, "--connections", connections,
                   "--timeline", "100ms")
    assert report["writes_per_s"] > 0 and report["reads_per_s"] > 0 and report["timeline"]
    assert set(report["ack_us"]) == {"p50", "p99", "p999", "max"}
    lags = [report[f"{start}_to_serve_us"] for start in ("apply", "sequence", "send")]
    assert all(set(lag) == {*report["ack_us"], "slowest_p50", "slowest_p99"} for lag in lags)
    assert lags[0]["max"] <= lags[1]["max"] <= lags[2]["max"]


@pytest.mark.parametrize("workload, via", [("fields", "local"), ("fills", "resp"), ("trading", "local")])
def test_reads_by_range_are_checked_too(lab, workload, via):
    assert bench("--dir", lab.dir, "--workload", workload, "--via", via, "--ranges")["reads_per_s"] > 0


@pytest.mark.parametrize("workload", ["fields", "fills", "trading"])
def test_reads_by_name_are_checked(lab, workload):
    assert bench("--dir", lab.dir, "--workload", workload, "--via", "local", "--names")["reads_per_s"] > 0


def test_reads_that_fall_back_are_checked_and_only_the_last_refusal_counts(lab):
    plain, falling_back = (bench("--dir", lab.dir, "--via", "local", "--read-from", 6, "--event", "pause",
                                 "--event-for", "1s", *option)["refused_share"]
                           for option in ([], ["--fall-back"]))
    assert falling_back < plain / 2


def test_readers_take_turns_with_crowded_replicas(start_lab):
    core, = own_cores(1)
    lab = start_lab(6, "--idle", "yield", "--cores", core, "--share-session", "--nice", 0)
    assert bench("--dir", lab.dir, "--reader-cores", core)["reads_per_s"] > 0


def test_numbered_writers_use_every_client_thread(start_lab):
    lab = start_lab(5, settings={"clients.threads": 2})
    threads = [task for task in Path("/proc", str(lab.node(lab.primary())["pid"]), "task").iterdir()
               if (task / "comm").read_text() == "clients\n"]

    def processor_times():
        return [int((thread / "schedstat").read_text().split()[0]) for thread in threads]

    before = processor_times()
    tidecast("bench", "--dir", lab.dir, "--connections", 8, "--keys", 100, "--writes", 20000,
             "--reads", 100, "--seconds", 1)
    least, most = sorted(now - then for now, then in zip(processor_times(), before))
    assert least > most / 4


def test_a_paced_load_is_whole_and_never_early(lab):
    began = time.monotonic()
    tidecast("bench", "--dir", lab.dir, "--keys", 2000, "--seconds", 0, "--load-rate", 2000)
    assert time.monotonic() - began >= 1
    assert int(lab.info(0)["keys"]) == 2000 + 1  # With the layouts.


@pytest.mark.parametrize("event, counter", [
    ("burst-replicas", "frames_retransmitted"), ("lossy", "repair_requests_sent"),
    ("pause", "all_serving_ms"), ("cut-off", "all_serving_ms"),
    ("rejoin", "snapshot_gb_per_s"), ("kill", "library_acknowledging_ms"),
    ("restart", "all_serving_ms"), ("crash", "all_serving_ms"),
    ("handover", "acknowledging_ms"), ("stall", "library_acknowledging_ms"),
    ("backup", "saved_bytes"), ("export", "saved_bytes")])
def test_answers_stay_right_through_a_failure(start_lab, event, counter):
    # The keys outgrow the retransmit buffer, from which an empty node would otherwise be filled.
    lab = start_lab(6, settings={"retransmit_buffer": "4MiB"})
    report = bench("--dir", lab.dir, "--workload", "fills", "--event", event, "--event-for", "300ms",
                   "--repeat", 2)
    assert len(report["event"]["trials"]) == 2
    assert report["event"][counter]["max"] > 0


@pytest.mark.parametrize("event, snapshots", [
    ("donor-kill", {1, 2}),  # A killed donor that is a plain replica needs one too.
    ("donor-pause", {1}), ("rejoin-all", {3})])
def test_answers_stay_right_while_donors_are_lost_or_busy(start_lab, event, snapshots):
    lab = start_lab(7, settings={"retransmit_buffer": "4MiB", "catchup.bytes_per_second": "8MiB"})
    trial, = bench("--dir", lab.dir, "--event", event)["event"]["trials"]
    assert trial["all_serving_ms"] > 0
    assert trial["snapshot_catchups"] in snapshots


@pytest.mark.parametrize("event", ["burst-replicas", "rejoin-all"])
def test_an_event_with_no_node_to_strike_gives_no_figure(start_lab, event):
    result = tidecast("bench", "--dir", start_lab(4).dir, *LOAD, "--event", event, check=False)
    assert (result.returncode, result.stdout) == (1, "") and "more than 4 replicas" in result.stderr


def test_a_run_without_once_outlasts_a_primary_that_is_deposed_alive(lab):
    cluster = Cluster(lab)
    shape = ["--keys", "100", "--writes", "2000", "--reads", "0", "--seconds", "5", "--json"]
    with subprocess.Popen([TIDECAST, "bench", "--dir", lab.dir, *shape], stdout=subprocess.PIPE) as run:
        eventually(lambda: cluster.info(0)["applied_seq"] > 200)
        cluster.run("pause", 0)
        cluster.await_primary(VOTERS[1:])
        cluster.run("resume", 0)
        output = run.communicate()[0]
    assert run.returncode == 0
    assert json.loads(output)["needless_elections"] > 0


def test_a_run_that_is_killed_in_a_stall_leaves_no_node_stopped(lab):
    primary = lab.primary()
    words = [TIDECAST, "bench", "--dir", lab.dir, *map(str, LOAD), "--event", "stall", "--event-for", "5s"]
    with subprocess.Popen(words) as run:
        eventually(lambda: lab.node(primary)["paused"])
        run.kill()
    eventually(lambda: not lab.node(primary)["paused"])


def test_a_short_burst_costs_a_few_frames(start_lab):
    lab = start_lab(6)
    trial, = bench("--dir", lab.dir, "--event", "burst", "--burst-frames", 1)["event"]["trials"]
    assert trial["gaps"] >= 6 and trial["frames_retransmitted"] >= 1
    assert {"most_refusing_ms", "calm_refusing_ms"} <= trial.keys()


def test_one_process_writes_while_another_reads_its_table(lab):
    server = ["--server", lab.address(3)]
    tidecast("bench", *server, "--keys", 2000, "--seconds", 0, "--reads", 0)
    lab.converge()
    shape = ["--keys", "2000", "--load", "none", "--seconds", "1", "--json"]
    with subprocess.Popen([TIDECAST, "bench", *server, *shape, "--writes", "2000", "--reads", "0"],
                          stdout=subprocess.PIPE) as writer:
        reader = tidecast("bench", "--table", lab.node(6)["table"], *shape, "--writes", 0, "--reads", 2000)
        assert json.loads(writer.communicate()[0])["writes_per_s"] > 0
    assert writer.returncode == 0
    assert json.loads(reader.stdout)["reads_per_s"] > 0


def test_a_value_changed_behind_its_back_fails_the_run(lab):
    tidecast("bench", "--dir", lab.dir, "--keys", 20000, "--seconds", 0)
    hottest = "tcacct3:00000000"
    lab.converge(lab.client().call("PATCH", hottest, 0, "x"))
    result = tidecast("bench", "--dir", lab.dir, *LOAD, "--load", "none", check=False)
    assert result.returncode == 1
    findings = json.loads(result.stdout)["first_wrong_answers"]
    assert any(finding.startswith(f"torn: {hottest}") for finding in findings)


def test_a_delayed_replica_shows_in_the_lag_and_breaks_a_tighter_bound(lab):
    lab.run("fault", "--to", 6, "--delay", "20ms")
    assert bench("--dir", lab.dir)["sequence_to_serve_us"]["slowest_p50"] >= 20_000
    result = tidecast("bench", "--dir", lab.dir, *LOAD, "--staleness", "1ms", check=False)
    assert result.returncode == 1
    assert all(finding.startswith("stale") for finding in json.loads(result.stdout)["first_wrong_answers"])


def test_a_table_that_serves_its_old_state_to_the_end_fails_the_run(lab):
    lab.run("stop", 6)
    lab.run("start", 6, "--set=timers.staleness=10s")
    lab.run("wait", 6)
    nodes = ["--server", lab.address(0), *(f"--table={lab.node(node)['table']}" for node in range(7))]
    lab.run("partition", 6)
    result = tidecast("bench", *nodes, *"--keys 100 --writes 2000 --reads 0 --seconds 0.3 --json".split(),
                      check=False)
    assert result.returncode == 1
    assert all(finding.startswith("stale") for finding in json.loads(result.stdout)["first_wrong_answers"])


@pytest.mark.parametrize("arguments, cure", [
    ([], "--dir"), (["--table", "none", "--event", "kill"], "needs a lab"),
    (["--table", "none"], "--writes 0 --load none"),
    (["--dir", "none", "--connections", 3], "--connections"), (["--dir", "none", "--skew", "nan"], "--skew")])
def test_bad_options_say_what_to_do(arguments, cure):
    result = tidecast("bench", *arguments, check=False)
    assert result.returncode != 0 and cure in result.stderr
