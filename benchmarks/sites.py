#!/usr/bin/python3
"""Measures two sites against their targets, and checks every answer. It exits with 1 on a wrong one.

It needs root, and `rate`, `cost` and `outage` need 32 cores and 64 GB. Options that it does not know go to
`tidecast lab sites`. See testing/bench/README.md.
"""
import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import redis

from summary import period
from tidecast_cli import Result, command, measure, tidecast

POLLING = "--memory 768MiB --memory-disks 4GiB --spare-cores 4 --client-cores 2 --log-cores 2"
SLEEPING = "--memory 64MiB --memory-disks 256MiB --power-cuts --idle sleep --set timers.scale=4"
PROBE_EVERY = 0.002


class Site:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        nodes = json.loads(tidecast("lab", "status", "--json", "--dir", folder))["nodes"]
        self.nodes: list[Any] = [redis.Redis(port=node["port"], socket_timeout=60, client_name="+bytes")
                                 for node in nodes]
        self.info()

    def info(self) -> Result:
        """The primary's. It also finds that node anew."""
        while not (leading := [info for node in self.nodes if (info := node.info())["role"] == "primary"]):
            time.sleep(PROBE_EVERY)
        self.primary = self.nodes[leading[0]["node"]]
        return dict(leading[0])

    def ask(self, *words: object) -> Any:
        return self.primary.execute_command(*words)

    def fail_overs(self) -> int:
        return sum(node.info()["failovers"] + node.info()["health_handovers"] for node in self.nodes)


@contextmanager
def two_sites(options: argparse.Namespace, defaults: str) -> Iterator[tuple[Site, Site]]:
    given = {word for word in options.lab if word != "--set"}
    kept = [f"--{each}".split() for each in defaults.split("--")[1:] if f"--{each}".split()[0] not in given]
    with tempfile.TemporaryDirectory(prefix="tidecast-sites.", dir="/var/tmp") as folder:
        try:
            tidecast("lab", "sites", "--dir", folder, "--replicas", 4, "--owner", os.getpid(),
                     "--strict", options.strict, *(word for words in kept for word in words), *options.lab)
            yield Site(Path(folder, "a")), Site(Path(folder, "b"))
        finally:
            tidecast("lab", "down", "--dir", folder)


def probe(live: Site, goes_on: Callable[[], bool]) -> list[tuple[float, float]]:
    """Samples the newest write. Gives when each could be read, and how much later it was confirmed."""
    waiting: deque[tuple[int, float]] = deque()
    lags, newest, confirmed = [], 0, 0
    while (is_writing := goes_on()) or waiting:
        try:
            if (number := live.ask("READRANGEAFTER", 0)[0]) > newest:
                waiting.append((newest := number, time.monotonic()))
            if waiting:
                confirmed = live.ask("WAITREMOTE", waiting[0][0], 0 if is_writing else 10_000)
        except redis.ResponseError as error:
            if str(error).startswith(("NOTPRIMARY", "NOTLIVE")):
                live.info()
            elif not str(error).startswith(("STALE", "BEHIND") if is_writing else "STALE"):
                raise
        while waiting and waiting[0][0] <= confirmed:
            lags.append((waiting[0][1], time.monotonic() - waiting.popleft()[1]))
        time.sleep(PROBE_EVERY)
    return lags


def under_load(options: argparse.Namespace, live: Site, warm: Site,
               meanwhile: Callable[[], float] = time.monotonic) -> tuple[list[tuple[float, float]], float]:
    load = ("bench", "--dir", live.folder, "--workload", options.workload, "--reads", 100_000)
    measure(*load, "--seconds", 0)
    live.ask("WAITREMOTE", live.info()["applied_seq"], 30_000)
    with ThreadPoolExecutor() as pool:
        is_running = True
        before = warm.info()
        probing = pool.submit(probe, live, lambda: is_running)
        event = pool.submit(meanwhile)
        try:
            report = measure(*load, "--load", "none", "--seconds", options.seconds,
                             "--writes", options.writes, "--writers", 2)
        finally:
            is_running = False
        lags = probing.result()
    after = warm.info()
    time.sleep(0.5)
    if len({tuple(node.execute_command("STATEHASH")) for node in live.nodes + warm.nodes}) != 1:
        sys.exit("the two sites' states differ")
    writes = after["applied_seq"] - before["applied_seq"]
    print("live:", period(report), f"limit={report.get('limit')}")
    print(f"fail-overs: {live.fail_overs()} at the live site, and {warm.fail_overs()} at the warm one")
    if after["epoch"] == before["epoch"]:
        print("warm primary, ns a write:", *(
            f"{name.removesuffix('_us')}={1000 * (after[name] - before[name]) / writes:.0f}" for name in after
            if name.endswith("_us") and ("busy" in name or "waited" in name) and after[name] > before[name]))
    return lags, event.result()


def rate(options: argparse.Namespace) -> None:
    """The lag includes the answer's way back, and up to 2 ms until the next probe."""
    with two_sites(options, POLLING) as (live, warm):
        lags = sorted(lag for _, lag in under_load(options, live, warm)[0])
    print("from acknowledgement to confirmation, ms:",
          *(f"p{rank}={1000 * lags[int(rank / 100 * (len(lags) - 1))]:.0f}" for rank in (50, 90, 99, 100)))


def cost(options: argparse.Namespace) -> None:
    """The live site's figures while it is copied, and then while its link is cut."""
    with two_sites(options, POLLING) as (live, _warm):
        load = ("bench", "--dir", live.folder, "--workload", options.workload, "--reads", 100_000,
                "--seconds", options.seconds, "--writes", options.writes, "--writers", 2)
        for fault in ("heal", "cut"):
            tidecast("lab", "link", "--dir", live.folder.parent, fault)
            for _ in range(2):
                print("copied:" if fault == "heal" else "cut:   ", period(measure(*load)))


def outage(options: argparse.Namespace) -> None:
    with two_sites(options, POLLING) as (live, warm):
        def cut() -> float:
            for seconds, fault in ((3, "cut"), (options.down, "heal")):
                time.sleep(seconds)
                tidecast("lab", "link", "--dir", live.folder.parent, fault)
            return time.monotonic()

        lags, healed = under_load(options, live, warm, cut)
    current = min((at for at, lag in lags if at > healed and lag < 0.1), default=None)
    print(f"after {options.down} s without a link, the lag was under 100 ms",
          "only once the load had ended" if current is None else f"{current - healed:.1f} s later")


def rounds(options: argparse.Namespace, name: str) -> None:
    with two_sites(options, SLEEPING + " --set timers.staleness=20ms") as (live, _):
        if options.keys:
            measure("bench", "--dir", live.folder, "--keys", options.keys, "--seconds", 0, "--load-rate", 3e5)
        subprocess.run(command("lab", "torture", "--dir", live.folder.parent, "--only", name,
                               "--rounds", options.rounds, "--recovery", "120s"), check=True)


TARGETS: dict[str, Callable[[argparse.Namespace], None]] = {
    "rate": rate, "cost": cost, "outage": outage, "flaps": lambda options: rounds(options, "bad-link"),
    "switches": lambda options: rounds(options, "switch"),
    "losses": lambda options: rounds(options, "site-loss")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("target", choices=TARGETS)
    parser.add_argument("--strict", choices=("yes", "no"), default="no")
    parser.add_argument("--workload", default="trading")
    parser.add_argument("--writes", type=int, default=1_500_000, help="a second, for rate and outage")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--down", type=float, default=3, help="the seconds that an outage lasts")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--keys", type=int, default=0, help="of 400 bytes, to load before the rounds")
    options, unknown = parser.parse_known_args()
    options.lab = unknown
    TARGETS[options.target](options)


if __name__ == "__main__":
    main()
