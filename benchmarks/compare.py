"""Runs Tidecast, the lab's floor and Valkey in turn over write rates and replica counts, and plots lag."""
import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import plots
import valkey_cluster
from tidecast_cli import ROOT, Result, measure, tidecast

RECORD_COST = 440  # Of a table's capacity, rounded up.
SENT_BYTES_PER_WRITE = 40  # Of the `fields` workload, on average.
SMALLEST_FRAME, LARGEST_FRAME = 128, 9000
RESP_READS = 4_000_000  # More than one replica serves.


class Comparison:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        self.failures = 0
        self.load = ["--keys", options.keys, "--seconds", options.seconds, "--seed", options.seed]

    def rates(self, replicas: int) -> list[int]:
        """Every rate at the most replicas; at the other counts, the rates that the second plot shows."""
        swept = self.options.rates if replicas == max(self.options.replicas) else []
        return sorted({*swept, *self.options.fixed_rates})

    def resp_reads(self, replicas: int) -> list[list[object]]:
        if replicas != min(self.options.replicas):
            return []
        return [["--writes", min(self.options.fixed_rates), "--reads", RESP_READS, "--via", "resp",
                 "--read-from", replicas]]

    def runs(self, replicas: int, *target: object) -> Iterator[Result]:
        """A run that fails ends this cluster's turn, and fails the comparison at its end."""
        try:
            yield from self.sweep(replicas, *target)
        except subprocess.CalledProcessError as error:
            print(f"FAILED: {' '.join(error.cmd)}\n{error.stdout}", file=sys.stderr)
            self.failures += 1

    def sweep(self, replicas: int, *target: object) -> Iterator[Result]:
        """Raises the rate until it is not held. Only the first run need load every key."""
        for rate in self.rates(replicas):
            load = "all" if rate == self.rates(replicas)[0] else "written"
            result = measure("bench", *target, *self.load, "--load", load, "--writes", rate, "--reads", 0)
            yield result
            if not result["kept_up"]:
                break
        for reads in self.resp_reads(replicas):
            yield measure("bench", *target, *self.load, *reads)

    def tidecast_and_floor(self, folder: Path, replicas: int) -> Iterator[Result]:
        memory = self.options.keys * RECORD_COST + 2**24
        tidecast("lab", "up", "--dir", folder, "--replicas", replicas, "--memory", memory,
                 "--owner", os.getpid(), *self.options.lab_options,
                 *(f"--set={setting}" for setting in self.options.set))
        frames = {}
        try:
            for result in self.runs(replicas, "--dir", folder):
                yield {"system": "Tidecast", **result}
                if not result["run"]["reads"]:
                    frames[result["run"]["writes"]] = result["primary_frames_per_s"]
        finally:
            tidecast("lab", "down", "--dir", folder)
        for writes, per_second in frames.items():
            size = min(SMALLEST_FRAME + SENT_BYTES_PER_WRITE * writes // per_second, LARGEST_FRAME)
            floor = measure("lab", "floor", "--replicas", replicas, "--frames", per_second, "--bytes", size,
                            "--seconds", self.options.seconds, "--confirm", *self.options.lab_options)
            yield {"system": "floor", "run": {"replicas": replicas, "writes": writes, "reads": 0}, **floor}

    def valkey(self, folder: Path, replicas: int, synced: bool) -> Iterator[Result]:
        cores = sorted(os.sched_getaffinity(0))
        spare = len(cores) // 8
        name = valkey_cluster.version() + (", synced" if synced else ", unsynced")
        with valkey_cluster.cluster(folder, replicas, synced, cores[spare:],
                                    self.options.valkey_io_threads) as ports:
            target: list[object] = [f"--server=127.0.0.1:{port}" for port in ports]
            target += ["--valkey", "confirmed" if synced else "unconfirmed"]
            if spare:
                target += ["--cores", ",".join(map(str, cores[:spare]))]
            for result in self.runs(replicas, *target):
                yield {"system": name, **result}

    def results(self) -> Iterator[Result]:
        for _ in range(self.options.rounds):
            for replicas in self.options.replicas:
                for system in ("tidecast", "unsynced", "synced"):
                    with tempfile.TemporaryDirectory(dir=self.options.scratch) as folder:
                        if system == "tidecast":
                            yield from self.tidecast_and_floor(Path(folder), replicas)
                        else:
                            yield from self.valkey(Path(folder), replicas, system == "synced")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/run", description=__doc__)
    parser.add_argument("--quick", action="store_true", help="one round of 2 s runs on 100,000 keys")
    parser.add_argument("--out", type=Path, default=ROOT / "build/benchmarks",
                        help="the folder for results.jsonl and the plots")
    parser.add_argument("--plot-only", action="store_true", help="draw from the results that are there")
    parser.add_argument("--replicas", type=int, nargs="+", default=[4, 16, 32, 64])
    parser.add_argument("--rates", type=int, nargs="+", help="writes a second, at the most replicas",
                        default=[10_000, 100_000, 200_000, 500_000, 1_000_000, 1_500_000, 3_000_000])
    parser.add_argument("--fixed-rates", type=int, nargs="+", default=[100_000, 1_500_000],
                        help="writes a second, at every count of replicas")
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--valkey-io-threads", type=int, default=1, help="of its primary")
    parser.add_argument("--scratch", default="/var/tmp", help="a folder on a real disk, for the logs")
    parser.add_argument("--set", action="append", default=[], help="a node setting, as for `tidecast lab up`")
    parser.add_argument("lab_options", nargs="*", help="after --: options for both `lab up` and `lab floor`")
    if parser.parse_args().quick:
        parser.set_defaults(keys=100_000, seconds=2, rounds=1)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    results = options.out / "results.jsonl"
    comparison = Comparison(options)
    if not options.plot_only:
        options.out.mkdir(parents=True, exist_ok=True)
        with results.open("w") as lines:
            for result in comparison.results():
                print(json.dumps(result), file=lines, flush=True)
                print(plots.summary(result), flush=True)
    plots.draw([json.loads(line) for line in results.read_text().splitlines()], options.out)
    print(f"The results and plots are in {options.out}")
    if comparison.failures:
        sys.exit(f"{comparison.failures} runs failed: see above")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"This failed: {' '.join(map(str, error.cmd))}")
