#!/usr/bin/python3
"""Measures the change feed against its targets, and checks every answer. It exits with 1 on a wrong one.

It needs root, 32 cores, 64 GB, and the build's target tidecast_c. See testing/bench/README.md.
"""
import argparse
import base64
import itertools
import json
import os
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import redis

from tidecast_cli import ROOT, Result, measure, tidecast

sys.path.insert(0, str(ROOT / "build/clients/python"))
from tidecast import Client, Write  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))
JNA = "/usr/share/java/jna.jar"
Values = dict[bytes, bytes]


def scratch(parent: str) -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory(prefix="tidecast-feed.", dir=parent)


def build(folder: Path) -> dict[str, list[object]]:
    """Returns the command of each binding's `consume`."""
    sources, include = ROOT / "benchmarks/consumers", ("-O2", "-I", ROOT / "include")
    commands: list[list[Any]] = [
        *(["c++", "-std=c++20", *include, "-o", folder / source.stem, source,
           ROOT / "build/clients/cpp/libtidecast.a", "-lssl", "-lcrypto", "-lz"]
          for source in sources.glob("*.cpp")),
        ["cc", *include, "-o", folder / "c", sources / "consume.c", f"-L{ROOT}/build", "-ltidecast_c", "-lz"],
        ["javac", "-cp", JNA, "-sourcepath", ROOT / "clients/java", "-d", folder, sources / "Consume.java"]]
    with ThreadPoolExecutor() as pool:
        list(pool.map(subprocess.check_call, commands))
    os.environ.update(LD_LIBRARY_PATH=f"{ROOT}/build", PYTHONPATH=f"{ROOT}/build/clients/python")
    return {"C++": [folder / "consume"], "C": [folder / "c"],
            "Java": ["java", "-cp", f"{JNA}:{folder}", "Consume"],
            "Python": [sys.executable, "-B", sources / "consume.py"]}


class Rig:
    """A lab on the first cores. The last ones, `aside`, stand for the consumers' machines.

    A quick run leaves out the `options`, but not those in `always`.
    """

    def __init__(self, stack: ExitStack, aside: int, *options: object, always: Sequence[str] = ()) -> None:
        self._stack = stack
        self.folder = Path(stack.enter_context(scratch(ARGUMENTS.scratch)))
        self._dir = stack.enter_context(scratch("/var/tmp"))
        own, self.aside = (CORES, CORES * aside) if ARGUMENTS.quick else (CORES[:-aside], CORES[-aside:])
        sizes = ("--memory", "128MiB", *SLEEPING) if ARGUMENTS.quick else options
        replicas = () if "--replicas" in sizes else ("--replicas", 6)
        stack.callback(self.lab, "down")
        disks = () if "--memory-disks" in sizes else ("--memory-disks", f"{scaled(6, 4)}GiB")
        memory = () if "--memory" in sizes else ("--memory", "768MiB")
        self.lab("up", "--owner", os.getpid(), "--cores", listed(own), *replicas, *memory, *disks, *sizes,
                 *always)
        self.nodes = self.status()
        self.servers = ["{host}:{port}".format(**node) for node in self.nodes]
        self.client = stack.enter_context(Client(self.servers, name="rig", timeout=60))

    def lab(self, verb: str, *arguments: object) -> str:
        return tidecast("lab", verb, "--dir", self._dir, *arguments)

    def status(self) -> Any:
        return json.loads(self.lab("status", "--json"))["nodes"]

    def seat_clients(self, node: int, *cores: int) -> None:
        """A lab's plain replicas otherwise serve clients on the cores of every voter's checkpoints."""
        self.lab("kill", node)
        self.lab("start", node, f"--set=clients.cores={list(cores)}", f"--set=clients.threads={len(cores)}")
        self.lab("wait", node)

    def start(self, cores: Sequence[int], *command: object) -> Any:
        child = subprocess.Popen(["taskset", "-c", listed(cores), *map(str, command)], text=True,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._stack.callback(end, child)
        return child

    def trade(self, keys: int, rate: float, seconds: float, *options: object) -> Result:
        return measure("bench", "--dir", self._dir, "--workload", "trading", "--keys", keys, "--writes", rate,
                       "--reads", 0, "--seconds", seconds, "--writers", 2, *options)

    def export(self) -> Values:
        def field(row: dict[str, str], name: str) -> bytes:
            return row[name].encode() if name in row else base64.b64decode(row[name + "_base64"])

        def stored(value: int | dict[str, str]) -> bytes:
            """These layouts have no text."""
            if isinstance(value, int):
                return value.to_bytes(8, "little", signed=True)
            return base64.b64decode(value["base64"])

        def value_in(row: dict[str, Any]) -> bytes:
            if "fields" in row:
                return b"".join(map(stored, row["fields"].values()))
            return stored(row["value_int64"]) if "value_int64" in row else field(row, "value")

        file = self.folder / "export"
        tidecast("export", file, "--force", "--server", self.servers[1])
        with file.open() as lines:
            return {field(row, "key"): value_in(row) for row in map(json.loads, lines)}


@contextmanager
def rig_with(aside: int, *options: object, always: Sequence[str] = ()) -> Iterator[Rig]:
    with ExitStack() as stack:
        yield Rig(stack, aside, *options, always=always)


def listed(cores: Iterable[int]) -> str:
    return ",".join(map(str, sorted(set(cores))))


def end(child: Any) -> None:
    with child:
        child.kill()


def numbers_from(child: Any) -> list[list[int]]:
    """Ends its input, and returns the numbers on each line of its output."""
    output = child.communicate(timeout=300)[0]
    check(child.returncode == 0, f"{child.args} failed")
    return [[*map(int, line.split())] for line in output.splitlines()]


def check(holds: bool, otherwise: str) -> None:
    if not holds:
        sys.exit(f"WRONG: {otherwise}")


def p99(samples: Sequence[float]) -> float:
    return sorted(samples)[len(samples) * 99 // 100]


def spread(us: Sequence[float]) -> str:
    return f"p50 {statistics.median(us):.0f}, p99 {p99(us):.0f}, max {max(us):.0f} us"


def report(text: str, is_met: bool | None = None) -> None:
    verdict = "" if is_met is None or ARGUMENTS.quick else ": met" if is_met else ": MISSED"
    print(text + verdict, flush=True)


def scaled(full: int, quick: int) -> int:
    return quick if ARGUMENTS.quick else full


def faults() -> None:
    """At 500,000 writes a second, 100 mirrors equal an export after fail-overs, power cuts and kills."""
    rate, members, kills = scaled(500_000, 10_000), range(scaled(100, 4)), scaled(1000, 10)
    victims = ["primary"] * scaled(20, 1) + ["voters"] * scaled(3, 1)
    random.shuffle(victims)
    quick_restarts = ("--set", "storage.checkpoint_after=128MiB", "--set", "storage.retain_log=2GiB")
    with rig_with(14, *SLEEPING, *quick_restarts, "--replicas", 8) as rig, ThreadPoolExecutor() as pool:
        def follow(member: int) -> Any:
            (rig.folder / str(member)).mkdir(exist_ok=True)
            return rig.start(rig.aside[2:], PROGRAMS / "members", "follow", f"member:{member}:",
                             rig.folder / str(member), *rig.servers)

        def progress(member: int, number: int) -> list[str]:
            """Its cursor and its count of writes, once it has reached that number."""
            file, deadline = rig.folder / f"{member}/progress", time.monotonic() + 120
            while not file.exists() or int((words := file.read_text().split())[0][17:]) < number:
                check(consumers[member].poll() is None, f"consumer {member} failed")
                check(time.monotonic() < deadline, f"consumer {member} is stuck")
                time.sleep(0.02)
            return words

        def kill_consumers() -> None:
            for member in random.choices(members, k=kills):
                time.sleep(0.04)
                check(consumers[member].poll() is None, f"consumer {member} failed")
                if has_failed.is_set():
                    return
                end(consumers[member])
                consumers[member] = follow(member)

        consumers, has_failed = [follow(member) for member in members], threading.Event()
        writers = [rig.start([core], PROGRAMS / "members", "write", f"desk-{desk}", rate / 2, *rig.servers)
                   for desk, core in enumerate(rig.aside[:2])]
        began, killing = time.monotonic(), pool.submit(kill_consumers)
        try:
            for victim in victims:
                time.sleep(1)
                while victim == "primary":
                    victim = next((node["node"] for node in rig.status() if node["role"] == victim), victim)
                rig.lab("kill", victim)
                rig.lab("start", victim)
                rig.lab("wait", "all")
                print(f"{victim} is back at {time.monotonic() - began:.0f} s", file=sys.stderr)
        except BaseException:
            has_failed.set()
            raise
        killing.result()
        counts = [sum(each) for each in zip(*(lines[0] for lines in pool.map(numbers_from, writers)))]
        seconds = time.monotonic() - began
        last, exported = rig.client.write(Write().put("end", "")), rig.export()
        for member in members:
            cursor, count = progress(member, last)
            end(consumers[member])
            cursor, prefix = progress(member, last)[0], b"member:%d:" % member
            with rig.client.follow(prefix, rig.folder / f"{member}/mirror", cursor) as feed:
                own = {key: value for key, value in exported.items() if key.startswith(prefix)}
                check(dict(feed.contents()) == own, f"mirror {member} differs from the export")
            check(int(count) == counts[member], f"consumer {member} saw {count} of {counts[member]} writes")
    report(f"faults: {len(members)} mirrors equal the export after {victims.count('primary')} fail-overs, "
           f"{victims.count('voters')} kills of all voters and {kills} of consumers, at "
           f"{sum(counts) / seconds:,.0f} writes/s for {seconds:.0f} s", sum(counts) / seconds >= 0.98 * rate)


def rate() -> None:
    """An unfiltered consumer keeps up with 1.5 million writes a second, within 2 ms at p99."""
    offered, seconds = scaled(ARGUMENTS.writes, 20_000), scaled(4, 1)
    for form in ("changes", "follow"):
        with rig_with(3) as rig:
            rig.seat_clients(5, rig.aside[0])
            consumer = rig.start(rig.aside[1:], PROGRAMS / "keep_up", form, rig.servers[5],
                                 scaled(3 << 30, 1 << 20))
            consumer.stdout.readline()
            # Loaded at full speed, the keys would leave the consumer behind before the timing begins.
            keys = scaled(1_000_000, 10_000)
            carried = rig.trade(keys, offered, seconds, "--load-rate", 300_000)["writes_per_s"]
            [digest], *probes = numbers_from(consumer)
            check(digest == sum(zlib.crc32(key + value) for key, value in rig.export().items()),
                  f"{form} differs from the export")
        # The full rate lasted for `seconds`, until the last probe that followed another's write.
        ended = max(later[1] for earlier, later in zip(probes, probes[1:]) if later[0] > earlier[0] + 1)
        lags = [(fed - answered) / 1e3 for _, answered, fed in probes
                if 0 <= ended - answered < seconds * 1e9]
        report(f"rate: {form} at {carried:,.0f} writes/s, after the acknowledgement {spread(lags)}",
               carried >= 0.98 * 1.5e6 and p99(lags) <= 2000)
        step = len(lags) // 16 + 1
        report(f"rate: {form}'s worst as time passed, in us: "
               f"{[round(max(lags[at:at + step])) for at in range(0, len(lags), step)]}")


def stalled() -> None:
    """With 100 stalled consumers, writers lose under 2%, and a node's memory stays bounded."""
    with rig_with(1) as rig:
        def heaps() -> list[int]:
            """In KiB. The log ring and the table have fixed sizes, and are shared memory."""
            return [int(Path(f"/proc/{node['pid']}/status").read_text().split("RssAnon:")[1].split()[0])
                    for node in rig.nodes]

        def run(consumers: int) -> tuple[float, list[int]]:
            with ExitStack() as stack:
                for node in (rig.nodes[index % len(rig.nodes)] for index in range(consumers)):
                    # It asks for far more than a library would, and reads nothing.
                    asking = stack.enter_context(socket.create_connection((node["host"], node["port"])))
                    asking.sendall(b"CLIENT RAW\r\nCHANGES NOW\r\n"
                                   + b"CHANGES NEXT PACKED WAIT 60000\r\n" * 2000)
                result = rig.trade(scaled(1_000_000, 10_000), scaled(5_000_000, 50_000), scaled(2, 1))
                figures = result["writes_per_s"], heaps()
            return figures

        _, before = run(0)
        order = [100, 0, 0, 100] * scaled(2, 1)
        runs = [run(consumers) for consumers in order]
    without, beside = ([carried for count, (carried, _) in zip(order, runs) if count == wanted]
                       for wanted in (0, 100))
    loss = 1 - statistics.mean(beside) / statistics.mean(without)
    growth = max(now - then for _, heap in runs for now, then in zip(heap, before))
    report(f"stalled: thousands of writes/s without {[round(each / 1e3) for each in without]}, with "
           f"{[round(each / 1e3) for each in beside]}, a loss of {loss:.1%}; a node grew by at most "
           f"{growth >> 10} MiB", loss < 0.02)


def wait() -> None:
    """A waiting gateway sees a kill switch within 200 us of its replica's serving it, at p99."""
    halts = scaled(1000, 20)
    with rig_with(3) as rig:
        table = rig.nodes[5]["table"]
        for language, command in CONSUMERS.items():
            zero = rig.client.write(Write().put("halt", "0"))
            Client([rig.servers[5]], patience=10, read_tries=1).read(after=zero)
            waiter = rig.start(rig.aside[1:], *command, "wait", table, halts)
            waiter.stdout.readline()
            served = numbers_from(rig.start(rig.aside[:1], PROGRAMS / "halts", rig.servers[0], table, halts))
            seen = numbers_from(waiter)
            values = [value for _, value in seen]
            check(values == sorted(set(values)), f"{language} saw a halt twice, or an old one")
            lags = [(next(at for at, value in seen if value >= halt) - shown) / 1e3
                    for halt, [shown] in enumerate(served, 1)]
            report(f"wait: {language} {spread(lags)}", p99(lags) <= 200)


def replay(node: Any, values: Values, cursor: str, last: int) -> dict[str, list[int]]:
    """What `consume` must print for each form, by a stock client that applies the writes to `values`."""
    stock: Any = redis.Redis(node["host"], node["port"], client_name="+bytes")
    expected = {"changes": [0, 0, 0], "follow": [0, 0, 0]}
    while int(cursor[17:]) < last:
        cursor, _, writes = stock.execute_command("CHANGES", cursor)
        for number, _, changes in writes:
            befores, patches = {key: values.get(key, b"") for _, key, *_ in changes}, []
            for kind, key, *rest in changes:
                patches += [key, *rest[-1:]]
                if kind == b"patch":
                    values[key] = values[key][:rest[0]] + rest[1] + values[key][rest[0] + len(rest[1]):]
                elif kind == b"put":
                    values[key] = rest[0]
                else:
                    values.pop(key, None)
            wholes = [key + before + values.get(key, b"") for key, before in befores.items()]
            for sums, data in zip(expected.values(), map(b"".join, (patches, wholes))):
                sums[:] = zlib.crc32(data, sums[0]), sums[1] + 1, sums[2] + number + len(data)
    return expected


def bindings() -> None:
    """How fast each binding takes `trading` writes that are waiting for it."""
    for keys in [10_000, 1_000_000][:scaled(2, 1)]:
        with rig_with(3) as rig:
            rig.seat_clients(5, rig.aside[0])
            rig.trade(keys, 1, 0)
            began, file = time.monotonic(), rig.folder / "mirror"
            with rig.client.follow((), file) as feed:
                cursor, started = feed.cursor, time.monotonic() - began
            values = rig.export()
            rig.trade(keys, scaled(300_000, 20_000), 1, "--load", "none")
            last = rig.client.write(Write().put("end", ""))
            expected = replay(rig.nodes[5], values, cursor, last)
            check(values == rig.export(), "the stock client's replay differs from the export")
            for form, sums in expected.items():
                figures = []
                for language, command in CONSUMERS.items():
                    [[*got, opening, reading]] = numbers_from(
                        rig.start(rig.aside[1:], *command, form, rig.servers[5], last, cursor, file))
                    check(got == sums, f"{language}'s {form} differs from the replay")
                    figures.append(f"{language} {reading / sums[1]:.0f}")
                report(f"bindings: {keys:,} keys, ns a write of {form}: {', '.join(figures)}")
            report(f"bindings: {keys:,} keys, start and save {started:.2f} s, resume {opening / 1e9:.2f} s")


def crowd() -> None:
    """1,000 consumers of separate prefixes get their writes within 5 ms at p99, at 1.5 million a second."""
    offered = scaled(ARGUMENTS.writes, 20_000)
    with rig_with(12, "--replicas", 5) as rig:
        # If 1% of the writes are theirs, most consumers are quiet at any moment.
        for threads, share in ((1, 0.01), (1, 1), (4, 1)):
            rig.seat_clients(5, *rig.aside[:threads])
            for count in (scaled(100, 10), scaled(1000, 100)):
                [[carried, failed, *lags]] = numbers_from(
                    rig.start(rig.aside[4:], PROGRAMS / "crowd", count, offered, share, scaled(3, 1),
                              rig.nodes[5]["host"], rig.nodes[5]["port"], *rig.servers[:5]))
                report(f"crowd: {count} on {threads} threads, {share:.0%} of {carried:,} writes/s, "
                       f"{failed} gone, p50/p99/max {'/'.join(map(str, lags))} us",
                       failed == 0 and carried >= 0.98 * 1.5e6 and lags[1] <= 5000)


def readers() -> None:
    """Four threads make 5 million reads a second of one mirror."""
    for keys in (scaled(210_000, 3000), scaled(2_100_000, 30_000)):
        with rig_with(8, "--replicas", 5, "--memory", "1536MiB") as rig:
            rig.seat_clients(5, rig.aside[0])
            numbers_from(rig.start(rig.aside, PROGRAMS / "mirrors", "load", keys, *rig.servers))
            for writes in (1, scaled(500_000, 10_000)):
                writer = rig.start(rig.aside[1:2], PROGRAMS / "mirrors", "write", keys, writes, *rig.servers)
                [[one, four, pairs, batched]] = numbers_from(
                    rig.start(rig.aside[2:], PROGRAMS / "mirrors", "read", keys, rig.servers[5]))
                numbers_from(writer)
                report(f"readers: {keys:,} keys, {writes:,} writes/s, M reads/s: one thread {one / 1e6:.2f}, "
                       f"four {four / 1e6:.2f}, of two keys {pairs / 1e6:.2f}, batched {batched / 1e6:.2f}",
                       four >= 5e6)


def starts() -> None:
    """100 mirrors of 30 keys each start within a second, beside 100,000 writes a second."""
    for keys in (scaled(ARGUMENTS.keys // 10, 3000), scaled(ARGUMENTS.keys, 30_000)):
        # The standbys have no tables, so that 30 million keys fit one machine. A lone replica would not pace
        # the load, and would have no donor once it had fallen out of the log.
        settings = ['find.patterns=["pos:?:*"]', f"find.memory={2**20 + 20 * keys}"]
        places = [f"clients.cores={CORES[-12:-11]}", "clients.threads=1"]
        options = ["--replicas", 6, "--stand-ins", "1-4", "--memory", 2**25 + 520 * keys, "--memory-disks",
                   "6GiB", "--set=0:storage.checkpoint_after=64GiB", *(f"--set=5:{each}" for each in places)]
        with rig_with(12, *options, always=[f"--set=5-6:{each}" for each in settings]) as rig:
            primary, replica = rig.servers[0], rig.servers[5]
            numbers_from(rig.start(rig.aside[1:], PROGRAMS / "mirrors", "load", keys, primary))
            rig.lab("wait", 5)
            writer = rig.start(rig.aside[1:2], PROGRAMS / "mirrors", "write", keys, scaled(100_000, 10_000),
                               primary)
            for verb, count in itertools.product(("covered", "uncovered"), (1, ARGUMENTS.mirrors)):
                [[started_us, listed_us]] = numbers_from(
                    rig.start(rig.aside[2:], PROGRAMS / "mirrors", verb, count, replica))
                listing = f", a listing {listed_us / 1e3:.1f}" if count == 1 else ""
                report(f"starts: {keys:,} keys, {count} {verb}, {started_us / 1e3:.0f} ms{listing}",
                       started_us <= 1e6 if count >= 100 else None)
            numbers_from(writer)


SLEEPING = ("--idle", "sleep", "--set", "timers.scale=10", "--set", "timers.staleness=50ms")
PARTS = {part.__name__: part for part in (faults, rate, stalled, wait, bindings, crowd, readers, starts)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=["all", *PARTS])
    parser.add_argument("--quick", action="store_true", help="only check the answers, at a small size")
    parser.add_argument("--writes", type=int, default=1_500_000, help="a second, in `rate` and `crowd`")
    parser.add_argument("--keys", type=int, default=30_000_000, help="in the larger table of `starts`")
    parser.add_argument("--mirrors", type=int, default=100, help="that start together in `starts`")
    parser.add_argument("--scratch", default="/dev/shm", help="the folder for mirrors and exports")
    ARGUMENTS = parser.parse_args()
    with scratch("/var/tmp") as programs:
        CONSUMERS = build(PROGRAMS := Path(programs))
        for name in PARTS if "all" in ARGUMENTS.parts else ARGUMENTS.parts:
            PARTS[name]()
