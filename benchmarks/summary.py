"""Prints the main figures of a `tidecast bench --json` report, read from standard input, on two lines."""
import json
import sys

from tidecast_cli import Result

LAGS = {"send_to_serve_us": "send", "apply_to_serve_us": "apply", "idle_send_to_serve_us": "idle"}
EVENT_FIGURES = {"all_serving_ms": "serving", "most_refusing_ms": "most_refusing",
                 "calm_refusing_ms": "calm_refusing", "acknowledging_ms": "acks",
                 "library_acknowledging_ms": "library", "repair_requests_sent": "nacks",
                 "longest_ack_pause_ms": "pause", "snapshot_catchups": "snapshots",
                 "paused_serving_ms": "paused", "frames_retransmitted": "resent"}
TROUBLES = ("wrong_answers", "unknown_answers", "needless_elections", "health_handovers")


def period(figures: Result) -> str:
    """Rates in millions a second, and lags in microseconds as p50/p99/p99.9."""
    words = [f"{name[0]}={figures[name] / 1e6:.2f}M"
             for name in ("writes_per_s", "changes_per_s", "reads_per_s") if figures.get(name)]
    for name, short in LAGS.items():
        if figures.get(name):
            words.append(f"{short}=" + "/".join(f"{figures[name][at]:.0f}" for at in ("p50", "p99", "p999")))
    if "refused_share" in figures:
        words.append(f"refused={figures['refused_share']:.3%}")
    return " ".join(words)


def event(figures: Result) -> str:
    """Each figure as its median, and then the worst."""
    words = [f"{short}={figures[name]['median']:.1f}({figures[name]['max']:.1f})"
             for name, short in EVENT_FIGURES.items() if figures.get(name) and figures[name]["max"]]
    words.append(f"mean_refusing={figures['mean_refusing_ms']:.0f}")
    return " ".join([*words, "calm:", period(figures["calm"]), "during:", period(figures["during"])])


def stages(report: Result) -> str:
    """Each stage as its busy nanoseconds a write, the share of its time that they take, and its batch."""
    words = [f"{name}={stage['ns']}/{stage['busy']:.0%}/{stage['batch']:.0f}"
             for name, stage in report["stages"].items()]
    words += [f"sync={stage['sync_us']}us" for stage in report["stages"].values() if "sync_us" in stage]
    waits = [f"{name}={share:.0%}" for name, share in report["waits"].items() if share >= 0.005]
    return " ".join([*words, "waits:", *(waits or ["none"])])


def setting(report: Result) -> list[str]:
    words = []
    # Readers that share a schedule make fewer reads on a stalled core. The observer polls all nodes alike.
    if "stages" in report:
        node_ms = 1000 * report["run"]["seconds"] * (report["run"]["replicas"] + 1)
        refusing_ms = sum(each["total_ms"] for each in (report["outages"] or {}).values())
        words.append(f"outages={refusing_ms / node_ms:.3%}")
    if "disks" in report.get("run", {}):
        words.append(f"disks={report['run']['disks']}")
    if "stand_ins" in report.get("run", {}):
        words.append(f"stand-ins={report['run']['stand_ins']}")
    if report.get("stalled_share") is not None:
        words.append(f"stalled={report['stalled_share']:.3%}")
    if "stolen_share" in report:
        words.append(f"stolen={report['stolen_share']:.2%}")
    if "stages" in report:
        words += [f"bytes={report['per_write']['log_bytes']:.0f}", f"checkpoints={report['checkpoints']}",
                  f"limit={report['limit']}"]
    return words


def describe(report: Result) -> str:
    troubles = [f"{name}={report[name]}" for name in TROUBLES if report.get(name)]
    figures = event(report["event"]) if "event" in report else period(report)
    line = " ".join([figures, *setting(report), *troubles])
    return f"{line}\n    {stages(report)}" if "stages" in report else line


if __name__ == "__main__":
    print(describe(json.load(sys.stdin)))
