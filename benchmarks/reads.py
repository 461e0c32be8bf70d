#!/usr/bin/python3
"""Times reads through each library, alone and in batches, at two sizes, and then while their node fails.

Keys are drawn by Zipf's law, and 50,000 writes a second go to the same keys. It checks every answer, as
readers/plan.hpp explains. At its full size it needs root and 32 cores. See testing/bench/README.md.
"""
import argparse
import base64
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from tidecast_cli import ROOT, tidecast

CORES = sorted(os.sched_getaffinity(0))
JNA = "/usr/share/java/jna.jar"
SOURCES = ROOT / "benchmarks/readers"
SLEEPING = ("--idle", "sleep", "--set", "timers.staleness=200ms", "--set", "timers.scale=50")
DRAWS = 500_000


def build(folder: Path, root: Path, is_lone: bool) -> None:
    names = ["lone", "writes"] + ([] if is_lone else ["batches", "stalls"])
    commands = [*(["c++", "-std=c++20", "-O2", "-I", root / "include", "-o", folder / name,
                   SOURCES / f"{name}.cpp", root / "build/clients/cpp/libtidecast.a", "-lssl", "-lcrypto"]
                  for name in names),
                ["javac", "-cp", JNA, "-sourcepath", f"{root}/clients/java:{SOURCES}", "-d", folder,
                 SOURCES / ("Lone.java" if is_lone else "InBatches.java")]]
    with ThreadPoolExecutor() as pool:
        list(pool.map(subprocess.check_call, commands))
    os.environ.update(LD_LIBRARY_PATH=f"{root}/build", PYTHONPATH=f"{root}/build/clients/python")
    os.environ.setdefault("TIDECAST", f"{root}/build/tidecast")


def load(folder: Path, server: str, accounts: int) -> None:
    with open(folder / "book.csv", "w") as book:
        book.write("key,value_base64\n")
        for number in range(accounts):
            value = (number + (3 * number + 1 << 64)).to_bytes(400, "little")
            book.write(f"account:{number},{base64.b64encode(value).decode()}\n")
    tidecast("import", "--server", server, book.name, "--bytes", os.path.getsize(book.name))
    tidecast("layout", "declare", "--server", server, "--adopt", "--accept-suspects",
             "account:? number INT limit INT used INT rest BYTES 376")
    ranks = random.choices(range(accounts), [(rank + 1) ** -0.99 for rank in range(accounts)], k=DRAWS)
    (folder / "plan").write_text("".join(f"{rank * 7919 % accounts}\n" for rank in ranks))


def run_size(stack: ExitStack, folder: Path, accounts: int, options: argparse.Namespace) -> dict[str, str]:
    """Returns each row's figures, and prints those of the faults."""
    def lab(verb: str, *arguments: object) -> str:
        return tidecast("lab", verb, "--dir", folder / f"lab-{accounts}", *arguments)

    def start(*program: object, cores: list[int], seconds: float, last: str = "") -> subprocess.Popen[str]:
        words = ["taskset", "-c", ",".join(map(str, cores)), *program, ",".join(servers), nodes[5]["table"],
                 folder / "plan", seconds, *last.split()]
        child = stack.enter_context(subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE, text=True))
        stack.callback(child.kill)
        return child

    def lines_of(child: subprocess.Popen[str]) -> list[str]:
        lines = child.communicate()[0].splitlines()
        assert child.returncode == 0, child.args
        return lines

    stack.callback(lab, "down")
    polling = ("--cores", ",".join(map(str, CORES[:-10])), "--memory-disks", 2**31 + 2000 * accounts,
               "--set", f"5:clients.cores={CORES[-10:][:1]}", "--set", f"6:clients.cores={CORES[-9:][:1]}")
    lab("up", "--owner", os.getpid(), "--replicas", 7, "--memory", accounts * 480 + 2**25,
        *(SLEEPING if options.sleeping else polling))
    nodes = json.loads(lab("status", "--json"))["nodes"]
    servers = ["{host}:{port}".format(**node) for node in nodes[5:]]
    load(folder, servers[0], accounts)
    writes = start(folder / "writes", cores=CORES[-1:], seconds=0)

    java, cores = ["java", "-cp", f"{JNA}:{folder}"], CORES[-8:-1] if len(CORES) > 8 else CORES
    programs: list[list[object]] = [[folder / "lone"], [*java, "Lone"]]
    if not options.lone:
        programs += [[folder / "batches"], [*java, "InBatches"]]
    rows = [row for each in programs for row in lines_of(start(*each, cores=cores, seconds=options.seconds))]
    rows += lines_of(start(sys.executable, "-B", SOURCES / "checks.py", cores=cores, seconds=options.seconds,
                           last="lone" if options.lone else ""))
    if not options.lone:
        gateways = start(folder / "stalls", cores=cores, seconds=8 * options.seconds)
        assert gateways.stdout and gateways.stdout.readline()
        for verb in ("pause", "resume") * 3 + ("kill",):
            time.sleep(options.seconds * (0.3 if verb == "resume" else 1))
            lab(verb, 5)
        print(*(f"{accounts} keys, {line}" for line in lines_of(gateways)), sep="\n")
    assert writes.poll() is None, "the writes stopped"
    cells = (row.split("\t") for row in rows)
    return {name: f"{ns} ({refused})" if refused != "0" else ns for name, ns, refused in cells}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, nargs="+", default=[210_000, 2_100_000])
    parser.add_argument("--seconds", type=float, default=1, help="for each figure")
    parser.add_argument("--sleeping", action="store_true", help="with loose timers, for a few shared cores")
    parser.add_argument("--lone", action="store_true", help="no remote batches, and no fall-back")
    parser.add_argument("--root", type=Path, default=ROOT, help="another checkout, with its build, to time")
    options = parser.parse_args()
    sizes = []
    with tempfile.TemporaryDirectory(prefix="tidecast-reads.", dir="/var/tmp") as folder:
        build(Path(folder), options.root.resolve(), options.lone)
        for accounts in options.accounts:
            with ExitStack() as stack:
                sizes.append(run_size(stack, Path(folder), accounts, options))
    print(f"ns a check (refused), with {' / '.join(map(str, options.accounts))} keys")
    for row, *others in zip(*(size.items() for size in sizes)):
        print(f"{row[0]}: {' / '.join(cell for _, cell in (row, *others))}")


main()
