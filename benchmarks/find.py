#!/usr/bin/python3
"""Times finds through each library beside a load of writes, and a replica's load with and without patterns.

It checks every answer, as finders/book.hpp explains, and exits with 1 on a wrong one. At its full size it
needs root, 32 cores, 100 GB, and the build's target tidecast_c. See testing/bench/README.md.
"""
import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from tidecast_cli import ROOT, tidecast

CORES = sorted(os.sched_getaffinity(0))
JNA = "/usr/share/java/jna.jar"
PATTERNS = ["pos:?:*", "pos:*:?"]
REPLICA = 5
SLEEPING = ("--idle", "sleep", "--set", "timers.staleness=200ms", "--set", "timers.scale=50")


def build(folder: Path) -> dict[str, list[object]]:
    """Returns the command of each library's finder."""
    sources = ROOT / "benchmarks/finders"
    commands: list[list[Any]] = [
        *(["c++", "-std=c++20", "-O2", "-I", ROOT / "include", "-o", folder / source.stem, source,
           ROOT / "build/clients/cpp/libtidecast.a", f"-L{ROOT}/build", "-ltidecast_c", "-lssl", "-lcrypto"]
          for source in sources.glob("*.cpp")),
        ["javac", "-cp", JNA, "-sourcepath", ROOT / "clients/java", "-d", folder, sources / "Finder.java"]]
    with ThreadPoolExecutor() as pool:
        list(pool.map(subprocess.check_call, commands))
    os.environ.update(LD_LIBRARY_PATH=f"{ROOT}/build", PYTHONPATH=f"{ROOT}/build/clients/python")
    return {"C++": [folder / "finder", "C++"], "C": [folder / "finder", "C"],
            "Java": ["java", "-cp", f"{JNA}:{folder}", "Finder"],
            "Python": [sys.executable, "-B", sources / "finder.py"]}


def on_cores(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def summary(line: str, unit: float) -> str:
    """A line has the refusals, and then each find's nanoseconds. The first fifth are the warm-up."""
    refusals, *times = map(int, line.split())
    times = sorted(times[len(times) // 5:])
    figures = " / ".join(f"{times[int(len(times) * share)] / unit:.1f}" for share in (0.5, 0.99))
    return f"{figures} ({len(times)}, {refusals})"


def main(stack: ExitStack) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=1_000_000, help="a multiple of 10, with 30 keys each")
    parser.add_argument("--value-bytes", type=int, default=64)
    parser.add_argument("--writes", type=int, default=500_000, help="a second")
    parser.add_argument("--seconds", type=float, default=2, help="for each of the 16 figures")
    parser.add_argument("--quick", action="store_true", help="only check the answers, at a small size")
    options = parser.parse_args()
    if options.quick:
        options.accounts, options.writes, options.seconds = 11_000, 5000, 0.1

    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tidecast-find.", dir="/var/tmp")))
    finders, keys = build(folder), 31 * options.accounts

    def lab(verb: str, *arguments: object) -> str:
        return tidecast("lab", verb, "--dir", folder / "lab", *arguments)

    def reload(patterns: list[str]) -> None:
        lab("kill", REPLICA)
        start = time.monotonic()
        lab("start", REPLICA, f"--set=find.patterns={json.dumps(patterns)}",
            f"--set=find.memory={2**20 + 20 * keys * len(patterns)}", f"--set=clients.cores={CORES[-4:][:1]}")
        lab("wait", REPLICA, "--timeout", "600s")
        print(f"with {patterns}, the replica served after {time.monotonic() - start:.1f} s", flush=True)

    memory = 2**25 + int(keys * max(196, 1.15 * (48 + options.value_bytes)))
    stack.callback(lab, "down")
    lab("up", "--owner", os.getpid(), "--replicas", REPLICA, "--memory", memory,
        *(SLEEPING if options.quick else ("--cores", ",".join(map(str, CORES[:-4])),
                                          "--memory-disks", 2**32 + 2 * keys * (40 + options.value_bytes))))
    node = json.loads(lab("status", "--json"))["nodes"][REPLICA]
    server = "{host}:{port}".format(**node)
    trade = on_cores(CORES[-1:], folder / "market", server, options.accounts, options.value_bytes,
                     options.writes)
    market = stack.enter_context(
        subprocess.Popen(trade, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    stack.callback(market.kill)
    assert market.stdin and market.stdout and market.stdout.readline(), "the book did not load"
    reload([])
    reload(PATTERNS)
    market.stdin.close()
    market.stdout.readline()

    print(f"p50 / p99 (finds, refused calls): 30 positions in us, and {options.accounts // 10} holders in ms")
    start = time.monotonic()
    for name, finder in finders.items():
        command = on_cores(CORES[-3:][:2], *finder, server, node["table"], options.accounts, options.seconds)
        lines = subprocess.check_output(command, text=True).splitlines()
        for way, (positions, holders) in (("local", lines[:2]), ("RESP", lines[2:])):
            print(f"{name:6} {way:5} {summary(positions, 1e3):>28} {summary(holders, 1e6):>24}", flush=True)
    seconds = int(time.monotonic() - start)
    assert market.poll() is None, "the writes stopped"
    market.kill()
    rates = [*map(int, market.stdout)][-seconds:]
    print(f"meanwhile {sum(rates) // len(rates)} writes a second, and {min(rates)} in the slowest")


with ExitStack() as exits:
    main(exits)
