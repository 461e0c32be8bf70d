"""Integers against text, as a person at redis-cli and a Python program meet them."""
import itertools
import sys
from pathlib import Path

import pytest

from resp_client import ReplyError, int64
from test_commands import refusal, run_tool

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python"))
from tidecast import Client, Write, int64_at  # noqa: E402


def test_integers_are_typed_and_shown_as_numbers(lab):
    script = b"""PATIENCE 10000000
        PUTINT limit 10000000
        PUT record 0123456789
        PATCHINT record 2 -7
        WRITE ONCE desk 1 DEFAULTINT exposure 0 ADD exposure 0 250 ATMOST exposure 0 1000 EQUALS record 0 01
        READINT limit 0 exposure 0 record 2 none 0\n"""
    assert run_tool("redis-cli", lab, 0, stdin=script).split() == "OK 1 2 3 4 4 10000000 250 -7".split()
    assert lab.read(5, "limit", "record", after=4)[1:] == [int64(10_000_000), b"01" + int64(-7)]


def test_text_is_refused_with_its_reason_and_left_alone(lab):
    client = lab.client()
    client.call("PATIENCE", 10_000_000)
    for request, text in enumerate(["10000000", "1,000,000", "unlimited", "1\xa0000\xa0000"], 1):
        client.call("PUT", "limit", text)
        assert refusal(client, "WRITE", "ATLEAST", "limit", 0, 10 ** 15).startswith("GUARD 0 text (")
        assert "PUTINT" in refusal(client, "WRITE", "ONCE", "desk", request, "ADD", "limit", 0, -1)
        assert "text" in refusal(client, "READINT", "limit", 0)
        assert client.call("READ", "limit")[1] == text.encode()
    digits = int.from_bytes(b"00000000", "little")
    assert "text" in refusal(client, "PUTINT", "n", digits)
    assert refusal(client, "WRITE", "ONCE", "desk", 5, "PUTINT", "n", 0, "ADD", "n", 0, digits).startswith(
        "GUARD 2 text")
    assert "int64" in refusal(client, "PUTINT", "n", "1.5")
    assert "too short" in refusal(client, "READINT", "limit", 4)
    assert refusal(client, "WRITE", "EQUALS", "limit", 0, "2") == "GUARD 0 differs"


def test_python_has_the_integer_verbs(lab):
    with Client([lab.address(5)], name="desk", patience=10, timeout=60) as client:
        client.write(Write().put_int("a", -7).put_default_int("a", 1).put_default_int("b", 2)
                     .put("c", bytes(16)).patch_int("c", 8, 3))
        assert client.read("a", "b", "c").values == [int64(-7), int64(2), int64(0, 3)]


def test_python_and_the_server_agree_on_what_is_text(lab):
    edges = b"\x00\t\x0b ~\x7f\x80\xa0\xbf\xc1\xc2\xe0\xf0\xf4\xf5\xff"
    values = [bytes(some).rjust(8, b"0") for some in itertools.product(edges, repeat=3)]
    values += [bytes([0, edge]) + "000".encode("utf-16-be") for edge in edges]
    values += [text.encode(encoding) for sign in "$€’\u202f\ufeffx" for text in (sign + "100", "100" + sign)
               for encoding in ("utf-16-le", "utf-16-be")]
    values += [value[::-1] for value in values]
    client = lab.client()
    for value in values:
        client.send("PUTINT", "n", int.from_bytes(value, "little", signed=True))
    texts = {value for value in values if isinstance(client.receive(), ReplyError)}
    assert 0 < len(texts) < len(values)
    for value in values:
        if value in texts:
            with pytest.raises(ValueError, match="text"):
                int64_at(value)
        else:
            assert int64(int64_at(value)) == value
