"""Each example alert fires in its fault, and none fires in health. It needs no cluster."""
import json
import re
import shutil
from pathlib import Path

import pytest

from harness import TIDECAST, run

RULES = Path(__file__).parents[2] / "packaging/alerts.yml"
STEPS = 160  # Of 15 s. Alerts are judged at the last.


def steady(value):
    return f"{value}+0x{STEPS}"


def rising(step):
    return f"0+{step}x{STEPS}"


def repeating(*values):
    return " ".join(str(values[step % len(values)]) for step in range(STEPS + 1))


def info(**changes):
    labels = {"role": "primary", "site_role": "paired", "site_bond": "paired", **changes}
    return "info{" + "".join(f'{name}="{value}",' for name, value in labels.items())


def voters(joined):
    return {f'{name}{{instance="{node}",': steady(value) for node in range(5)
            for name, value in (("node", node), ("joined", int(node < joined)))}


def histogram(name, bound, share_within):
    return {f'{name}_bucket{{le="{edge}",': rising(100 * share)
            for edge, share in ((bound, share_within), (2 * bound, 1), ("+Inf", 1))}


ZERO = """dead_networks lossy_networks reads_refused_total writes_stalled_seconds sync_seconds troubles
    waited_for_answers_seconds_total waited_for_replicas_seconds_total waited_for_standbys_seconds_total
    waited_for_disks_seconds_total waited_for_table_seconds_total hash_mismatches_total importing
    site_silence_seconds site_lag_seconds site_stranded site_differs site_needed_capacity ring_drops_total
    date_disputed site_copy_ahead_seq
    send_drops_total unauthentic_frames_total other_version_frames_total connections_rejected_total
    connections_evicted_total auth_failures_total""".split()
ARCHIVE = '{instance="archive",job="tidecast-archive",'
HEALTH = {**dict.fromkeys(ZERO, steady(0)), **voters(5), info(): steady(1), "up": steady(1),
          "current": steady(1), "uptime_seconds": rising(15), "reads_served_total": rising(100),
          "staleness_seconds": steady(0.001), **histogram("lag_seconds", 0.0005, 1),
          **histogram("acknowledgement_seconds", 0.04, 1), "epoch": steady(1), "site_lines_open": steady(5),
          "certificate_expiry_timestamp_seconds": steady(15 * 86400), "memory_used": steady(80),
          "memory_capacity": steady(100), "applied_seq": rising(10), "up" + ARCHIVE: steady(1),
          "archived_seq" + ARCHIVE: rising(10), "archive_gap_timestamp_seconds" + ARCHIVE: steady(-3600)}

FAULTS = [
    ("NoPrimary", {info(): None, info(role="standby"): steady(1)}),
    ("VoterMissing", voters(4)),
    ("NodeDown", {"up": steady(0)}),
    ("NodeRestarting", {"uptime_seconds": repeating(3, 18)}),
    ("NodeRestarting", {"uptime_seconds": repeating(3, "stale"), "up": repeating(1, 0)}),
    ("NetworkUnfit", {"lossy_networks": steady(1)}),
    ("NotServing", {"current": steady(0)}),
    ("ReadsRefused", {"reads_refused_total": rising(2)}),
    ("TableRefusing", {'refusing_seconds_total{reason="lagging",': rising(1)}),
    ("LagNearBound", histogram("lag_seconds", 0.0005, 0.5)),
    ("WritesStuck", {"writes_stalled_seconds": steady(2)}),
    ("DiskHangs", {"sync_seconds": steady(6)}),
    ("WritersHeldBack", {"waited_for_answers_seconds_total": rising(5)}),
    ("WritersHeldBack", {"waited_for_disks_seconds_total": rising(5)}),
    ("WritesSlow", histogram("acknowledgement_seconds", 0.04, 0.5)),
    ("CertificateExpiring", {"certificate_expiry_timestamp_seconds": steady(13 * 86400)}),
    ("NodeInTrouble", {"troubles": steady(1)}),
    ("StateDiverged", {"hash_mismatches_total": f"0 1+0x{STEPS}"}),
    ("ImportUnfinished", {"importing": steady(1)}),
    ("TableNearlyFull", {"memory_used": steady(91)}),
    ("TableNearlyFull", {"memory_limit": steady(82)}),
    ("ArchiveBehind", {"archived_seq" + ARCHIVE: steady(1)}),
    ("ArchiveBehind", {"archived_seq" + ARCHIVE: None, "up" + ARCHIVE: steady(0)}),
    ("ArchiveGap", {"archive_gap_timestamp_seconds" + ARCHIVE: steady(60)}),
    ("SiteClosed", {info(): None, info(site_closed="no_lease"): steady(1)}),
    ("PartnerUnheard", {"site_silence_seconds": None}),
    ("PartnerUnheard", {"site_silence_seconds": rising(15), info(): repeating(1, "stale"),
                        info(writes_wait_for="disks"): repeating("stale", 1)}),
    ("PartnerBehind", {"site_lag_seconds": steady(2)}),
    ("CopyUnfit", {"site_stranded": steady(1)}),
    ("DateDisputed", {"date_disputed": steady(1)}),
    ("SiteRolledBack", {"site_copy_ahead_seq": steady(7)}),
    ("SiteUnpaired", {info(): None, info(site_role="alone", site_bond="alone"): steady(1)}),
    ("ElectionsRepeating", {"epoch": rising(0.1)}),
    ("RingOverflowing", {"ring_drops_total": rising(1)}),
    ("SendsFailing", {"send_drops_total": rising(1)}),
    ("ForeignFrames", {"other_version_frames_total": rising(1)}),
    ("ClientsTurnedAway", {"connections_evicted_total": rising(1)}),
    ("LoginsFailing", {"auth_failures_total": rising(2)})]


def selector(series):
    name, _, labels = series.partition("{")
    defaults = "" if "instance=" in labels else 'instance="host",job="tidecast"'
    return f"{'' if name == 'up' else 'tidecast_'}{name}{{{labels}{defaults}}}"


@pytest.mark.parametrize("alert, fault", [
    (None, {}), (None, {"uptime_seconds": "0+15x149 stale 0+15x9", "up": "1+0x149 0 1+0x9"}), *FAULTS])
def test_just_that_alert_fires(tmp_path, alert, fault):
    series = [{"series": selector(name), "values": values}
              for name, values in (HEALTH | fault).items() if values]
    check = {"expr": 'group by (alertname) (ALERTS{alertstate="firing"})', "eval_time": f"{STEPS * 15}s",
             "exp_samples": [{"labels": f'{{alertname="Tidecast{alert}"}}', "value": 1}] if alert else []}
    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(RULES)], "evaluation_interval": "15s",
        "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [check]}]}))
    run(shutil.which("promtool") or TIDECAST.with_name("promtool"), "test", "rules", tmp_path / "test.yml")


def test_every_alert_has_a_fault():
    assert set(re.findall(r"alert: Tidecast(\w+)", RULES.read_text())) == {alert for alert, _ in FAULTS}
