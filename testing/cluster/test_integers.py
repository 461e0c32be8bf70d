"""Integers against text, as a person at redis-cli and the libraries' users meet them."""
import array
import ctypes
import itertools
from functools import partial

import pytest

from harness import TIDECAST, run
from resp_client import ReplyError, int64
from test_bindings import WITH_LIBRARY, build_java
from test_commands import refusal, run_tool
from tidecast import Client, Reader, Write, int64_at


def test_integers_are_typed_and_shown_as_numbers(lab):
    script = b"""PATIENCE 10000000
        PUTINT limit 10000000
        PUT record 0123456789
        PATCHINT record 2 -7
        CLAIM desk
        WRITE ONCE desk 1 CLAIM 4 DEFAULTINT used 0 ADD used 0 250 ATMOST used 0 1000 EQUALS record 0 01
        READINT limit 0 used 0 record 2 none 0\n"""
    assert run_tool("redis-cli", lab, 0, stdin=script).split() == "OK 1 2 3 4 5 5 10000000 250 -7".split()
    assert lab.read(5, "limit", "record", after=4)[1:] == [int64(10_000_000), b"01" + int64(-7)]


def test_text_is_refused_with_its_reason_and_left_alone(lab):
    client = lab.client()
    client.call("PATIENCE", 10_000_000)
    for request, text in enumerate(["10000000", "1,000,000", "unlimited", "1\xa0000\xa0000"], 1):
        client.call("PUT", "limit", text)
        assert refusal(client, "WRITE", "ATLEAST", "limit", 0, 10 ** 15).startswith("GUARD 0 text (")
        assert "PUTINT" in refusal(client, *client.once("desk", request), "ADD", "limit", 0, -1)
        assert "text" in refusal(client, "READINT", "limit", 0)
        assert client.call("READ", "limit")[1] == text.encode()
    digits = int.from_bytes(b"00000000", "little")
    assert str(2**53 - 1) in refusal(client, "PUTINT", "n", digits)
    assert refusal(client, *client.once("desk", 5), "PUTINT", "n", 0, "ADD", "n", 0, digits).startswith(
        "GUARD 2 overflow")
    assert "whole number" in refusal(client, "PUTINT", "n", "1.5")
    assert "too short" in refusal(client, "READINT", "limit", 4)
    assert refusal(client, "WRITE", "EQUALS", "limit", 0, "2") == "GUARD 0 differs"


def test_python_has_the_integer_verbs(lab):
    with Client([lab.address(5)], name="desk", patience=10, timeout=60) as client:
        client.write(Write().put_int("a", -7).put_default_int("a", 1).put_default_int("b", 2)
                     .put("c", bytes(16)).patch_int("c", 8, 3))
        assert client.read("a", "b", "c").values == [int64(-7), int64(2), int64(0, 3)]


def test_every_library_agrees_with_the_server_on_what_is_text(lab, tmp_path):
    edges = b"\x00\t\x0b ~\x7f\x80\xa0\xbf\xc1\xc2\xe0\xf0\xf4\xf5\xff"
    values = [bytes(some).rjust(8, b"0") for some in itertools.product(edges, repeat=3)]
    values += [bytes([0, edge]) + "000".encode("utf-16-be") for edge in edges]
    values += [text.encode(encoding) for sign in "$€’\u202f\ufeffx" for text in (sign + "100", "100" + sign)
               for encoding in ("utf-16-le", "utf-16-be")]
    values += [int64(side * 2**53 + step) for side in (-1, 0, 1) for step in (-1, 0, 1)]
    values += [value[::-1] for value in values]
    client = lab.client()
    for value in values:
        client.send("PUTINT", "n", int.from_bytes(value, "little", signed=True))
    texts = {value for value in values if isinstance(client.receive(), ReplyError)}
    assert 0 < len(texts) < len(values)
    expected = ["text" if value in texts else str(int.from_bytes(value, "little", signed=True))
                for value in values]
    in_java = run(*build_java(tmp_path, "Values"), input=" ".join(map(bytes.hex, values)), env=WITH_LIBRARY)
    assert list(map(in_python, values)) == list(map(in_c, values)) == in_java.stdout.split() == expected


def in_python(value):
    try:
        return str(int64_at(value))
    except ValueError as error:
        return "is text" in str(error) and "text"


def in_c(value):
    library, number = ctypes.CDLL(str(TIDECAST.with_name("libtidecast_c.so.1"))), ctypes.c_int64()
    status = library.tidecast_int64_at(value, ctypes.c_size_t(8), ctypes.c_size_t(0), ctypes.byref(number))
    return "text" if status < 0 else str(number.value)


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
