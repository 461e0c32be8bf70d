"""Batches of reads in every language: remote, local, local with a fall-back, and from a mirror.

Each language has a program, `batches MODE TABLE SERVERS FALLBACK_MS`, that answers lines. A line has a
kind of call, and then a key, a number and its book for each query. "fields" and "lone" read the fields a and
b, and "ranges" the tag. For each query it prints a number, its book and the values, or a reason, and a ";".
A further argument is its max age in microseconds, and it then prints each reading's age first.
"""
import bisect
import itertools
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import TIDECAST, eventually, run
from test_bindings import ROOT, WITH_LIBRARY, build_c, build_java
from test_books import back_up, restore
from test_clients import spawn  # noqa: F401 (a fixture)
from tidecast import Client, Reader, Refused, SequenceNumber, Write

KEYS = [f"k:{number}" for number in range(20)] + ["k:é"]


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    folder, sources = tmp_path_factory.mktemp("batches"), ROOT / "testing/cluster/clients"
    run("c++", "-std=c++20", "-I", ROOT / "include", "-o", folder / "cpp", sources / "batches.cpp",
        TIDECAST.parent / "clients/cpp/libtidecast.a", "-lssl", "-lcrypto")
    return {"cpp": [folder / "cpp"], "c": build_c(folder, "batches"), "java": build_java(folder, "Batches"),
            "python": [sys.executable, "-B", sources / "batches.py"]}


@pytest.fixture
def writer(lab):
    with Client([lab.address(0)], name="writer", timeout=60) as client:
        client.declare("k:?", "a INT b INT tag TEXT 4")
        client.declare("other", "a INT")
        write = Write()
        for key in KEYS:
            write.put_fields(key, {"a": 0, "b": 0, "tag": "open"})
        lab.converge(client.write(write))
        yield client


@pytest.fixture
def gateways(lab, programs, spawn):  # noqa: F811
    """Starts each language's program on node 5, and returns a function for each that makes a call."""
    def start(mode, fallback_ms=30_000, *max_age_us):
        table, servers = lab.node(5)["table"], f"{lab.address(5)},{lab.address(6)}"
        settings = [f"{name}={WITH_LIBRARY[name]}" for name in ("LD_LIBRARY_PATH", "PYTHONPATH")]
        arguments = mode, table, servers, fallback_ms, *max_age_us
        return {f"{language} {mode}": caller(spawn("env", *settings, *program, *arguments))
                for language, program in programs.items()}

    def caller(child):
        def call(kind, *queries):
            pairs = ((query, 0) if isinstance(query, str) else query for query in queries)
            print(kind, *(f"{key} {after} {getattr(after, 'book', 0)}" for key, after in pairs),
                  file=child.stdin, flush=True)
            line = child.stdout.readline()
            assert line.endswith(";\n"), line
            return line.split(";")[:-1]

        return call

    return start


def values(answers):
    """Without their numbers."""
    return [answer.split(" ", 2)[2] if answer[0].isdigit() else answer for answer in answers]


def test_each_query_has_its_own_answer(lab, writer, gateways):
    at = writer.write(Write().add("k:é", "a", 7).add("k:é", "b", -7))
    lab.converge(at)
    foreign = SequenceNumber.parse(f"{at.book ^ 1:016x}:{at}")
    queries = [("k:é", at), "k:none", "plain", "other", ("k:1", foreign), "k:" + "x" * 1023,
               ("k:1", at + 99), "k:2"]
    everyone = gateways("remote") | gateways("local") | gateways("fallback", 300) | gateways("mirror", 300)
    for name, call in everyone.items():
        for kind, wanted in (("fields", ["7 -7", "None None", "no_layout", "no_field"]),
                             ("ranges", ["open", "None", "None", "None"])):
            wanted += ["discarded", "key_too_long", "behind", "0 0" if kind == "fields" else "open"]
            assert eventually(lambda: values(call(kind, *queries)) == wanted, 20), name
        assert eventually(lambda: call("lone", "k:é") == [f"{at} {at.book} 7 -7"]), name
        if name != "cpp local":
            [error] = call("fields", *["k:1"] * 16_385)
            assert "16384 queries at most" in error, name
        if "fallback" not in name:
            assert eventually(lambda: values(call("ranges", *["k:1"] * 16_384)) == ["open"] * 16_384), name
    assert eventually(lambda: values(everyone["c local"]("tight", "k:1", "k:2", "other"))
                      == ["0 0", "buffer_full", "no_field", "lacks 80"])
    for mode in ("remote", "local", "fallback"):
        assert everyone[f"java {mode}"]("garbage", "k:1") == ["0"]


def test_batches_are_right_and_never_go_back_while_nodes_fail(lab, writer, gateways):
    everyone, done = gateways("remote") | gateways("fallback"), threading.Event()
    written, seen = {key: [] for key in KEYS}, []
    served, refused = dict.fromkeys(everyone, 0), []

    def skewed():
        return KEYS[int(len(KEYS) * random.random() ** 3)]

    def write():
        while not done.wait(0.005):
            key = skewed()
            written[key].append(writer.write(Write().add(key, "a", 1).add(key, "b", -1)))

    def read(name):
        highest = 0
        while not done.wait(0.01):
            kind, least = random.choice(["fields", "fields", "lone"]), highest
            count = 1 if kind == "lone" else 50
            queries = [(skewed(), random.choice([0, writer.sequence])) for _ in range(count)]
            for (key, after), answer in zip(queries, everyone[name](kind, *queries), strict=True):
                if not answer[0].isdigit():
                    refused.append((name, answer))
                    continue
                number, _, a, b = map(int, answer.split())
                assert number >= max(least, after) and a == -b, (name, answer, least, after)
                highest = max(highest, number)
                seen.append((key, number, a))
                served[name] += 1

    def all_are_served():
        before = dict(served)
        eventually(lambda: [task.result() for task in tasks if task.done()]
                   or all(served[name] > before[name] + 200 for name in served))

    with ThreadPoolExecutor(1 + len(everyone)) as pool:
        tasks = [pool.submit(write), *(pool.submit(read, name) for name in everyone)]
        try:
            all_are_served()
            for fault, cure in dict(pause="resume", partition="heal", kill="start", wipe="start").items():
                lab.run(fault, 5)
                eventually(lambda: is_refused(lab.node(5)["table"]))
                all_are_served()
                lab.run(cure, *[5] * (cure != "heal"))
                lab.run("wait", 5)
                all_are_served()
            lab.run("kill", f"{lab.primary()},5,6")
            all_are_served()
        finally:
            done.set()
    for task in tasks:
        task.result()
    assert not [each for each in seen if bisect.bisect(written[each[0]], each[1]) != each[2]]
    assert not [each for each in refused if "fallback" in each[0]]


def is_refused(table):
    try:
        with Reader(table) as reader:
            return not reader.read()
    except Refused:
        return True
    except Exception as error:  # A wiped node has no table.
        return "No such file" in str(error)


def test_a_restore_makes_no_reader_mix_two_books(lab, writer, gateways, tmp_path):
    back_up(lab, tmp_path / "backup")
    lost = writer.write(Write().add("k:1", "a", 5))
    readers, clients = gateways("fallback", 300), gateways("remote")
    for call in (readers | clients).values():
        eventually(lambda: values(call("fields", ("k:1", lost))) == ["5 0"])
    origin = Path(f"{lab.node(5)['table']}.origin")
    old = origin.read_text()
    restore(lab, tmp_path / "backup", tmp_path / "aside")
    # The node writes that a moment after it serves. Until then, its readers fall back to nobody.
    eventually(lambda: origin.exists() and origin.read_text() != old)
    for call in clients.values():
        assert call("fields", "k:1", "k:2") == ["unreachable"] * 2
    for fault in ("resume", "pause"):
        lab.run(fault, 5)
        eventually(lambda: is_refused(lab.node(5)["table"]) == (fault == "pause"))
        for call in readers.values():
            eventually(lambda: values(call("fields", "k:1", ("k:1", lost))) == ["0 0", "discarded"])


def test_every_reading_has_its_age_and_none_passes_its_readers_limit(lab, writer, gateways):
    modes, kinds = ("remote", "local", "fallback"), ("fields", "ranges", "lone")
    lenient, strict = ({name: call for mode in modes for name, call in gateways(mode, 100, limit).items()}
                       for limit in (10**7, 10_000))
    lab.run("fault", "--to", "5-6", "--delay", "20ms")  # Well within the lab's bound of 100 ms.

    def age(call, kind):
        word = call(kind, "k:1")[0].split()[0]
        return int(word) if word.isdigit() else word

    for name, kind in itertools.product(lenient, kinds):
        assert eventually(lambda: age(lenient[name], kind) in range(20_000, 100_000), 20), name
        # The voters' proofs are not delayed.
        wanted = ["max_age"] if "local" in name else range(1, 10_001)
        assert eventually(lambda: age(strict[name], kind) in wanted, 20), name
        assert age(strict[name], kind) not in range(10_001, 10**6), name

    lab.run("kill", 5)
    for name in (name for name in lenient if "fallback" in name):
        assert eventually(lambda: age(lenient[name], "fields") in range(20_000, 100_000), 20), name


def test_pythons_batches(lab, writer):
    with Reader(lab.node(5)["table"], patience=30) as reader:
        served, refusal = reader.read_fields_batch(iter([[("k:1", "tag")], ["k:1"]]), after=writer.sequence)
        assert served == (writer.sequence, ["open"]) and not refusal and refusal.reason == "no_field"
        for use in (list, lambda each: each.fields, lambda each: each.sequence):
            with pytest.raises(Refused, match="no_field"):
                use(refusal)
        assert [each.values for each in reader.read_batch([["k:1", ("k:1", 17, 2)], ()])] == [
            [bytes(16) + b"open", b"pe"], []]
        with pytest.raises(TypeError, match="list or a tuple"):
            reader.read_batch(["k:1"])
        with pytest.raises(ValueError, match="one for each query"):
            reader.read_batch([["k:1"]], after=[1, 2])


def test_a_remote_batch_of_large_values_is_whole_until_its_limit(lab):
    value = random.randbytes(256 * 1024)
    lab.converge(lab.client().call("WRITE", "PUT", "large", value, "PUT", "small", "v"))
    with Client([lab.address(5)], patience=20, read_timeout=30) as client:
        readings = client.read_batch([["small"], ["large"]] * 40)
        assert [each.values for each in readings] == [[b"v"], [value]] * 40
        with pytest.raises(ValueError, match="256 MiB at most"):
            client.read_batch([["large"]] * 1025)
        assert client.read("small").values == [b"v"]
