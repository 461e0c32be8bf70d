"""Integers against text, as a person at redis-cli and the libraries' users meet them."""
import array
import ctypes
import itertools
from functools import partial

import pytest

from harness import run
from resp_client import int64
from test_bindings import WITH_LIBRARY, build_java
from test_commands import refusal, run_tool
from tidecast import Client, Reader, Write


def test_integers_are_typed_and_shown_as_numbers(lab):
    lab.client().declare("limit INT", "used INT", "none INT", "record tag TEXT 2 n INT")
    script = b"""PATIENCE 10000000
        WRITE TICKET %s PUTINT limit 10000000
        WRITE TICKET %s PUTFIELDS record 2 tag 01 n 23456789
        WRITE TICKET %s PATCHINT record 2 -7
        CLAIM desk
        WRITE ONCE desk 1 CLAIM 12 DEFAULTINT used 0 ADD used 0 250 ATMOST used 0 1000 EQUALS record 0 01
        READINT limit 0 used 0 record 2 none 0\n""" % tuple(lab.client(0).call("TICKET", 3))
    replies = run_tool("redis-cli", lab, 0, stdin=script).split()
    assert replies == "OK 9 10 11 12 13 13 10000000 250 -7".split()
    assert lab.read(5, "limit", "record", after=12)[1:] == [int64(10_000_000), b"01" + int64(-7)]


def test_text_is_refused_with_its_reason_and_left_alone(lab):
    client = lab.client(patience=10)
    for text in ["10000000", "1,000,000", "unlimited", "1\xa0000\xa0000"]:
        client.call("PUT", "limit", text)
        assert "no layout" in refusal(client, "WRITE", "ATLEAST", "limit", 0, 10 ** 15)
        assert "no layout" in refusal(client, *client.once("desk", 1), "ADD", "limit", 0, -1)
        assert refusal(client, "READINT", "limit", 0).startswith("ERR")
        assert "does not fit" in refusal(client, "LAYOUT", "ADOPT", "limit", "INT")
        assert client.call("READ", "limit")[1] == text.encode()
    client.declare("n INT")
    digits = int.from_bytes(b"00000000", "little")
    assert str(2**53 - 1) in refusal(client, "PUTINT", "n", digits)
    assert str(2**53 - 1) in refusal(client, *client.once("desk", 1), "PUTINT", "n", 0, "ADD", "n", 0, digits)
    assert "whole number" in refusal(client, "PUTINT", "n", "1.5")
    assert refusal(client, "WRITE", "EQUALS", "limit", 0, "2") == "GUARD 0 differs"


def test_python_has_the_integer_verbs(lab):
    with Client([lab.address(5)], name="desk", patience=10, timeout=60) as client:
        for key, fields in {"a": "INT", "b": "INT", "c": "first INT second INT"}.items():
            client.declare(key, fields)
        client.write(Write().put_int("a", -7).put_default_int("a", 1).put_default_int("b", 2)
                     .put_fields("c", {"first": 0, "second": 0}).patch_int("c", 8, 3))
        assert client.read("a", "b", "c").values == [int64(-7), int64(2), int64(0, 3)]


def test_python_takes_no_number_for_bytes(lab):
    """These have buffers, as NumPy's numbers do."""
    with Client([lab.address(5)]) as client, Reader(lab.node(5)["table"]) as reader:
        calls = [partial(Write().put, "limit"), lambda prefix: client.mirror([prefix]), client.read,
                 reader.read, partial(client.find, "p:?:*"), partial(reader.find, "p:?:*")]
        numbers = [ctypes.c_double(1000), ctypes.c_int64(42), array.array("d", [1000]), 8]
        for call, number in itertools.product(calls, numbers):
            with pytest.raises(TypeError):
                call(number)


def test_javas_contents_are_of_one_state(lab, tmp_path):
    lab.converge(lab.client().pipeline(("PUT", f"k{key}", "v") for key in range(5000))[-1])
    result = run(*build_java(tmp_path, "Values"), lab.address(5), env=WITH_LIBRARY)
    assert result.stdout == "the feed has moved on\n"
