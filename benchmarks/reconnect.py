#!/usr/bin/python3
"""Kills the primary under thousands of TLS clients, which then all write at once. It exits with 1 if a node
closes one of them, or if a write is missing or doubled. See testing/bench/README.md.
"""
import argparse
import json
import multiprocessing
import os
import secrets
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from tidecast_cli import ROOT, tidecast

sys.path.insert(0, str(ROOT / "build/clients/python"))
from tidecast import Client, Error, Write  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))
PASSWORD = secrets.token_hex(24)
PROCESSES = 20


def library_client(name: str) -> Callable[[int], object]:
    """It finds the new primary itself."""
    client = Client(SERVERS, name=name, password=PASSWORD, tls_ca=CERTIFICATE, timeout=30)
    client.write(Write().put_default_int("count", 0))
    return lambda _: client.write(Write().add("count", "value", 1))


def claim_name(name: str) -> int:
    for server in SERVERS:
        plain = socket.create_connection(("127.0.0.1", int(server.split(":")[1])), 60)
        with CONTEXT.wrap_socket(plain, server_hostname="127.0.0.1") as tls, tls.makefile("rb") as replies:
            tls.sendall(f"AUTH {PASSWORD}\r\nTICKET\r\n".encode())
            ticket = [replies.readline() for _ in range(3)][-1].decode().strip()
            tls.sendall(f"WRITE TICKET {ticket} FORGET {name}\r\nCLAIM {name}\r\n".encode())
            if (said := [replies.readline() for _ in range(2)][-1]).startswith(b":"):
                return int(said[1:])
    raise ConnectionError("no voter took the claim")


def stock_client(name: str) -> Callable[[int], object]:
    """It tries the new primary's port once, so each connection that is closed counts."""
    claim = claim_name(f"stock-{name}")

    def write(port: int) -> bool:
        plain = socket.create_connection(("127.0.0.1", port), 60)
        with CONTEXT.wrap_socket(plain, server_hostname="127.0.0.1") as tls, tls.makefile("rb") as replies:
            tls.sendall(f"AUTH {PASSWORD}\r\n"
                        f"WRITE ONCE stock-{name} 1 CLAIM {claim} ADD count 0 1\r\n".encode())
            if not (said := replies.readline() + replies.readline()).startswith(b"+OK\r\n:"):
                raise ConnectionError(f"the node said {said!r}")
        return True

    return write


def crowd(index: int, make: Any, meeting: Any, port: Any, results: Any) -> None:
    def try_write(write: Callable[[int], object]) -> float | None:
        try:
            return time.monotonic() if write(port.value) else None
        except (OSError, Error) as error:
            failures.add(repr(error))
            return None

    failures: set[str] = set()
    os.sched_setaffinity(0, CORES[len(CORES) // 2:])
    writers = [make(f"desk-{index}-{each}") for each in range(index, ARGUMENTS.clients, PROCESSES)]
    meeting.wait()
    meeting.wait()
    with ThreadPoolExecutor(len(writers) + 1) as pool:
        ends = list(pool.map(try_write, writers))
    if failures:
        print(min(failures), file=sys.stderr)
    results.put(ends)


def fail_over(make: Any) -> list[float | None]:
    """The seconds from the kill to each client's write, if it was made."""
    meeting = multiprocessing.Barrier(PROCESSES + 1, timeout=300)
    port: Any = multiprocessing.RawValue("i")
    results: Any = multiprocessing.Queue()
    for index in range(PROCESSES):
        multiprocessing.Process(target=crowd, args=(index, make, meeting, port, results), daemon=True).start()
    meeting.wait()
    victim, began = primary()["node"], time.monotonic()
    lab("kill", victim)
    port.value = primary()["port"]
    meeting.wait()
    times = [end and end - began for _ in range(PROCESSES) for end in results.get(timeout=300)]
    NODES.remove(next(node for node in NODES if node["node"] == victim))
    return times


def lab(verb: str, *arguments: object) -> str:
    return tidecast("lab", verb, "--dir", FOLDER / "lab", *arguments)


def primary() -> Any:
    for _ in range(1000):
        for node in NODES:
            with suppress(OSError):
                if b'role="primary"' in urlopen(f"http://127.0.0.1:{node['metrics_port']}/metrics").read():
                    return node
        time.sleep(0.01)
    sys.exit("no node is primary")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=4000)
    parser.add_argument("--key", default="rsa:2048", help="the certificate's, as for openssl req -newkey")
    parser.add_argument("--only", choices=["stock", "library"], help="one kind of client")
    ARGUMENTS = parser.parse_args()
    with ExitStack() as stack:
        FOLDER = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tidecast.", dir="/var/tmp")))
        CERTIFICATE = str(FOLDER / "tls_certificate")
        subprocess.run(["openssl", "req", "-x509", "-newkey", ARGUMENTS.key, "-nodes", "-subj", "/CN=lab",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{FOLDER}/tls_key",
                        "-out", CERTIFICATE], check=True, capture_output=True)
        CONTEXT = ssl.create_default_context(cafile=CERTIFICATE)
        (FOLDER / "passwords_file").touch(0o600)
        (FOLDER / "passwords_file").write_text(f"default write {PASSWORD}\n")
        stack.callback(lab, "down")
        lab("up", "--owner", os.getpid(), "--cores", ",".join(map(str, CORES[:len(CORES) // 2])),
            "--replicas", 4, "--idle", "sleep", "--memory", "128MiB", "--set", "timers.scale=20",
            "--set", "timers.staleness=100ms")
        NODES = json.loads(lab("status", "--json"))["nodes"]
        SERVERS = [f"127.0.0.1:{node['port']}" for node in NODES]
        lab("kill", "all")
        lab("start", "all", *(f"--set=clients.{name}={FOLDER / name}"
                              for name in ("tls_certificate", "tls_key", "passwords_file")))
        judge = stack.enter_context(Client(SERVERS, name="judge", password=PASSWORD, tls_ca=CERTIFICATE))
        judge.declare("count", "INT")
        is_right = True
        for kind, make in ("stock", stock_client), ("library", library_client):
            if ARGUMENTS.only in (None, kind):
                judge.write(Write().put_int("count", 0))
                done = [seconds for seconds in fail_over(make) if seconds]
                judge.write(Write().put("end", ""))
                [count] = judge.read_fields("count").fields
                print(f"{kind}: {len(done)} of {ARGUMENTS.clients} wrote, and the count is {count}. "
                      f"Half took {statistics.median(done):.1f} s, and the last {max(done):.1f} s",
                      flush=True)
                is_right &= len(done) == count == ARGUMENTS.clients
    sys.exit(not is_right)
