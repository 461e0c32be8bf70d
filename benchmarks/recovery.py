#!/usr/bin/env python3
"""Strikes a lab under `trading` writes many times, and prints how long reads and writes stopped.

Each try that is too slow gets a trace: the refusals and the nodes' logs, in ms from the fault. Run it as root
on 32 quiet cores. Options after `--` replace the lab's layout. `pause` needs `--memory 640MiB` there, or the
replica's ring is too small to keep the live frames."""
import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

from tidecast_cli import Result, command, tidecast

FIGURES = {"all_serving_ms": "all serve", "most_refusing_ms": "refused", "calm_refusing_ms": "refused before",
           "library_acknowledging_ms": "one writer", "acknowledging_ms": "the load"}
# A killed voter replays less at its start, and then takes a snapshot, so it is soon ready for the next try.
QUICK_RESTARTS = ["--set", "storage.checkpoint_after=256MiB", "--set", "storage.retain_log=256MiB"]


def refused(trial: Result) -> float:
    return float(trial.get("most_refusing_ms", trial["all_serving_ms"]))


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.1f}/{sorted(values)[len(values) * 9 // 10]:.1f}/{max(values):.1f}"


def trace(lab: Path, trial: Result) -> list[str]:
    found = [(each["from_ms"], str(each["node"]), f"refuses for {each['ms']:.0f} ms: {each['reason']}")
             for each in trial["refusals"]]
    end = max(each["from_ms"] + each["ms"] for each in trial["refusals"])
    for log in lab.glob("node-*/log"):
        for line in log.read_text().splitlines():
            if not line[:1].isdigit():
                continue
            stamp, _, text = line.split(" ", 2)
            at = datetime.fromisoformat(stamp).timestamp() * 1e3 - trial["unix_us"] / 1e3
            if -10 < at < end:
                found.append((at, log.parent.name.removeprefix("node-"), text))
    groups: dict[str, tuple[float, list[str]]] = {}
    for at, node, text in sorted(found):
        groups.setdefault(text, (at, []))[1].append(node)
    return [f"{at:7.1f} {','.join(dict.fromkeys(nodes))}: {text}" for text, (at, nodes) in groups.items()]


def strike(lab: Path, event: str, options: argparse.Namespace) -> bool:
    began = time.monotonic()
    run = subprocess.run(command("bench", "--dir", lab, "--json", "--workload", "trading", "--writers", 2,
                                 "--writes", options.writes, "--reads", 100_000, "--keys", options.keys,
                                 "--event", event, "--repeat", options.tries, "--seconds", options.gap,
                                 *options.bench.split()), stdout=subprocess.PIPE, check=False)
    if not run.stdout:
        return False
    report = json.loads(run.stdout)
    trials, calm, during = (report["event"][part] for part in ("trials", "calm", "during"))
    slow = sorted((trial for trial in trials if refused(trial) > options.slow), key=refused, reverse=True)
    print(f"{event}: {len(trials)} tries in {time.monotonic() - began:.0f} s, {len(slow)} slow, "
          f"{sum(refused(trial) == 0 for trial in trials)} with no read refused; "
          f"{report['writes_per_s']} writes/s; {calm['refused_share']:.2%} refused between")
    if event == "pause":
        print("  the others' p99, between and during, in us:",
              *(part["apply_to_serve_us"]["p99"] for part in (calm, during)))
    print("  median/p90/worst ms:", ", ".join(f"{label} {spread([trial[name] for trial in trials])}"
                                              for name, label in FIGURES.items() if name in trials[0]))
    for trial in slow:
        print(f"  try {trials.index(trial) + 1} refused {refused(trial)} ms", *trace(lab, trial), sep="\n")
    return run.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", nargs="*", default=["die", "kill", "freeze", "isolate"])
    parser.add_argument("--writes", type=int, default=1_500_000)
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--tries", type=int, default=100)
    parser.add_argument("--gap", type=float, default=0.15, help="seconds between tries")
    parser.add_argument("--slow", type=float, default=20, help="ms of refusal beyond which a try is traced")
    parser.add_argument("--bench", default="", help="more options for `tidecast bench`")
    own = sys.argv[1:sys.argv.index("--")] if "--" in sys.argv else sys.argv[1:]
    options = parser.parse_args(own)
    layout = sys.argv[len(own) + 2:] or ["--replicas", "16", "--spare-cores", "8", "--client-cores", "3",
                                         "--voter-workers", "3", "--memory", "128MiB", *QUICK_RESTARTS]
    with tempfile.TemporaryDirectory(prefix="tidecast-recovery.", dir="/var/tmp") as scratch:
        lab = Path(scratch) / "lab"
        try:
            tidecast("lab", "up", "--dir", lab, "--owner", os.getpid(), "--memory-disks", "6GiB", *layout)
            return 0 if all([strike(lab, event, options) for event in options.events]) else 1
        finally:
            tidecast("lab", "down", "--dir", lab)


if __name__ == "__main__":
    sys.exit(main())
