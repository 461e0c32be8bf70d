#!/usr/bin/python3
"""Times fills that keep an average price against plain sums, in turn, on sleeping nodes. See fills.cpp."""
import argparse
import json
import subprocess
import tempfile
from pathlib import Path

from tidecast_cli import ROOT, tidecast

KINDS = ("sums", "averages", "crossings", "orders-sums", "orders-averages", "orders-crossings")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fills", type=int, default=200_000)
    parser.add_argument("--positions", type=int, nargs="+", default=[1, 100_000], help="drawn by Zipf's law")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        program, lab = Path(folder, "fills"), ("--dir", Path(folder, "lab"))
        subprocess.check_call(["c++", "-std=c++20", "-O2", "-I", ROOT / "include", "-o", program,
                               ROOT / "benchmarks/fills.cpp", ROOT / "build/clients/cpp/libtidecast.a",
                               "-lssl", "-lcrypto"])
        try:
            tidecast("lab", "up", *lab, "--replicas", 4, "--memory", "256MiB", "--idle", "sleep",
                     "--set", "timers.staleness=200ms", "--set", "timers.scale=50")
            node = json.loads(tidecast("lab", "status", *lab, "--json"))["nodes"][0]
            for positions in options.positions:
                rates = [[int(subprocess.check_output([program, f"127.0.0.1:{node['port']}", kind,
                                                       str(options.fills), str(positions)]))
                          for kind in KINDS] for _ in range(options.rounds)]
                for kind, each in zip(KINDS, zip(*rates)):
                    print(f"{positions:7,} positions, {kind:16}", *(f"{rate:10,}" for rate in each))
        finally:
            tidecast("lab", "down", *lab)


if __name__ == "__main__":
    main()
