#!/usr/bin/env python3
"""Grows a replica under checked load, several times, and prints how long the nodes refused reads meanwhile.

Beside each growth it gives the same for an equal time with none. Run it as root. Options after `--` go to
`lab up`. The staleness bound is the default of 1 ms."""
import argparse
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tidecast_cli import Result, command, tidecast


def info(node: Result) -> dict[str, int]:
    with socket.create_connection(("127.0.0.1", node["port"])) as client, client.makefile("rb") as reply:
        client.sendall(b"*1\r\n$4\r\nINFO\r\n")
        text = reply.read(int(reply.readline()[1:])).decode()
    return {name: int(number) for name, number in re.findall(r"(?m)^(\w+):(\d+)\r?$", text)}


def refused_ms(nodes: list[Result]) -> list[float]:
    return [info(node)["refusing_us"] / 1e3 for node in nodes]


def since(before: list[float], nodes: list[Result]) -> str:
    *others, own = (now - then for now, then in zip(refused_ms(nodes), before))
    return f"{own:.1f} ms, and the others {max(others):.1f} at most"


def grow(nodes: list[Result], memory: int) -> None:
    node, before, began = nodes[-1], refused_ms(nodes), time.monotonic()
    settings = Path(node["config"])
    settings.write_text(re.sub(r"(?m)^memory = .*", f"memory = '{memory}'", settings.read_text()))
    os.kill(node["pid"], signal.SIGHUP)
    while (now := info(node))["memory_reserved"] < memory:
        if now["reload_failures"] or time.monotonic() > began + 600:
            sys.exit(Path(node["log"]).read_text())
        time.sleep(0.05)
    seconds = time.monotonic() - began
    print(f"to {memory >> 20} MiB in {seconds:.1f} s: it refused for {since(before, nodes)}", flush=True)
    before = refused_ms(nodes)
    time.sleep(seconds)
    print(f"    with no growth: {since(before, nodes)}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--step", type=int, default=4096, help="MiB for each growth")
    parser.add_argument("--tries", type=int, default=3)
    parser.add_argument("--writes", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=60, help="of load, which must outlast the tries")
    own = sys.argv[1:sys.argv.index("--")] if "--" in sys.argv else sys.argv[1:]
    options = parser.parse_args(own)
    sizes = [(256 + each * options.step) << 20 for each in range(options.tries + 1)]
    with tempfile.TemporaryDirectory(prefix="tidecast-growth.", dir="/var/tmp") as scratch:
        lab = Path(scratch) / "lab"
        try:
            tidecast("lab", "up", "--dir", lab, "--owner", os.getpid(), "--replicas", 5, "--memory", sizes[0],
                     "--set", f"5:memory_ceiling={sizes[-1] >> 20}MiB", *sys.argv[len(own) + 2:])
            nodes = json.loads(tidecast("lab", "status", "--dir", lab, "--json"))["nodes"]
            with subprocess.Popen(command("bench", "--dir", lab, "--workload", "trading", "--keys", 100_000,
                                          "--writes", options.writes, "--reads", options.writes,
                                          "--seconds", options.seconds)) as load:
                time.sleep(5)
                for memory in sizes[1:]:
                    grow(nodes, memory)
                if load.poll() is not None:
                    sys.exit("the load ended first: raise --seconds")
            return load.returncode
        finally:
            tidecast("lab", "down", "--dir", lab)


if __name__ == "__main__":
    sys.exit(main())
