"""Finds the highest rate of writes that a cluster holds, with under 0.1% of reads refused.

Other options go to `tidecast bench`. It fails as soon as a run does, as on a wrong answer or hash.
"""
import argparse
import json
import statistics
import subprocess
import sys

import summary
from tidecast_cli import Result, measure

MOST_REFUSED = 0.001
PRECISION = 0.05
FLOOD_SECONDS = 10


def refusing_share(report: Result) -> float:
    """Of the average follower's time. Nothing reads a stand-in, but it knows when it would refuse."""
    return float(statistics.mean(row.get("refusing_share", 1) for row in report["replica_lag"] or [{}]))


def holds(report: Result) -> bool:
    rates = [goal for goal in report["goals"] if " a second were " in goal]
    return len(rates) == 2 and all(goal.startswith("met: ") for goal in rates) \
        and refusing_share(report) < MOST_REFUSED


def next_offer(most: float, held: float, missed: float) -> float | None:
    """`most` is what a flood got through. `missed` is the least offer that has failed, or else that."""
    if held >= (1 - PRECISION) * missed:
        return None
    return (held + missed) / 2 if held else missed * (0.9 if missed == most else 0.7)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--name", default="cluster")
    parser.add_argument("--seconds", type=float, default=60, help="for which a rate must hold")
    parser.add_argument("--flood", type=float, default=8e6, help="the first offer, in writes a second")
    parser.add_argument("--ceiling", type=float, help="a rate to search below, in place of the flood")
    parser.add_argument("--tries", type=int, default=5, help="the most runs after that")
    parser.add_argument("--reports", help="a file that gets each whole report")
    options, others = parser.parse_known_args()
    stand_ins = 0

    def run(writes: float, seconds: float) -> Result:
        nonlocal stand_ins
        name = f"{options.name} {writes / 1e6:.2f}M for {seconds:g} s"
        try:
            report = measure("bench", *others, "--writes", round(writes), "--seconds", seconds)
        except subprocess.CalledProcessError as error:
            wrong = json.loads(error.output or "{}").get("first_wrong_answers", [])
            sys.exit("\n".join([f"{name}: FAILED", *wrong]))
        stand_ins = report["run"].get("stand_ins", 0)
        if options.reports:
            with open(options.reports, "a") as file:
                print(name, json.dumps(report), file=file)
        print(f"{name}: {'held' if holds(report) else 'missed'} refusing={refusing_share(report):.3%}",
              summary.describe(report), flush=True)
        for goal in report["goals"]:
            if goal.startswith("missed: "):
                print("   ", goal, flush=True)
        return report

    most = options.ceiling or max(run(options.flood, min(options.seconds, FLOOD_SECONDS))["writes_per_s"], 1)
    missed = most
    held = 0.0
    for _ in range(options.tries):
        offer = next_offer(most, held, missed)
        if offer is None:
            break
        if holds(run(offer, options.seconds)):
            held = offer
        else:
            missed = offer
    found = f"holds {held / 1e6:.2f} million writes a second" if held else "held no rate that was tried"
    print(f"{options.name}: {found}, with {stand_ins} stand-ins")


if __name__ == "__main__":
    main()
