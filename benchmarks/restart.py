#!/usr/bin/env python3
"""Times a plain replica's warm starts and clean stops, with 400-byte records and no cluster around it.

Each build's node starts and stops in turn. Run it as root under `unshare -mn`, with room for one table. The
start ends when the node's ports are open. It fails unless the node takes its table back, with every key."""
import argparse
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from tidecast_cli import ROOT

COST = 433  # Of a record.


def run(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def keys_held() -> int:
    with socket.create_connection(("127.0.0.1", 7400)) as client:
        client.sendall(b"*1\r\n$4\r\nINFO\r\n")
        return next(int(line[5:]) for line in client.makefile("rb") if line.startswith(b"keys:"))


def start_and_stop(build: Path, config: Path, keys: int) -> str:
    began = time.monotonic()
    with subprocess.Popen([build / "tidecast", "serve", "--config", config], stderr=subprocess.PIPE,
                          text=True) as node:
        try:
            assert node.stderr
            log = ""
            while "starts at write" not in log and (line := node.stderr.readline()):
                log += line
            start = time.monotonic() - began
            assert "took its table back" in log and keys_held() == keys, log
        finally:
            began = time.monotonic()
            node.send_signal(signal.SIGTERM)
        usage = os.wait4(node.pid, 0)[2]
        stop = time.monotonic() - began
    return (f"start {start:.2f} s, stop {stop:.2f} s, in all {start + stop:.2f} s, "
            f"CPU {usage.ru_utime + usage.ru_stime:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[ROOT / "build"])
    parser.add_argument("--keys", type=int, default=30_000_000)
    parser.add_argument("--full", type=float, default=1, help="The share of `memory` that they take")
    parser.add_argument("--tries", type=int, default=3)
    parser.add_argument("--huge", default="always", help="For the table's tmpfs")
    parser.add_argument("--set", action="append", default=[], help="A line for the node's settings")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder, config = Path(name), Path(name) / "node.toml"
        run("mount", "-t", "tmpfs", "-o", f"huge={options.huge},size=90%", "tables", folder)
        try:
            run("ip", "link", "add", "nic", "up", "type", "veth", "peer", "name", "port")
            run("ip", "link", "set", "lo", "up")
            run("ip", "address", "add", "10.0.0.1/24", "dev", "nic")
            run(options.builds[0] / "tidecast", "keygen", folder / "key")
            config.write_text("\n".join([
                "node = 5", "interface = 'nic'", "key_file = 'key'", "table = 'table'",
                f"memory = '{int(options.keys * COST / options.full)}'", "machine.never_held = true",
                "clients.trust_local_users = true", "storage.allow_volatile = true", *options.set]))
            for _ in range(options.tries):
                for build in options.builds:
                    run(build / "node_benchmark", config, options.keys)
                    print(build, start_and_stop(build, config, options.keys), flush=True)
        finally:
            run("umount", folder)


if __name__ == "__main__":
    main()
