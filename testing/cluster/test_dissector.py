"""The Wireshark dissector, run by tshark on capture files made here."""

import re
import struct
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
HEADER_SOURCE = (ROOT / "src/io/frame/header.hpp").read_text()
VERSION = int(re.search(r"kNewestFormat = (\d+)", (ROOT / "src/base/formats.cpp").read_text())[1])
KINDS = {name: int(number) for name, number in re.findall(r"^  (\w+) = (\d+),", HEADER_SOURCE, re.MULTILINE)}
LIFE = bytes(range(16))
TAG = b"T" * 16


def frame(version=VERSION, kind=1, receiver=0xFFFF, body=b"body"):
    ethernet = bytes.fromhex("ffffffffffff 020000000001 88b5")
    header = struct.pack("<BBHHHH16sQ", version, kind, 258, receiver, len(body), 0xABCD, LIFE, 2**60 + 1)
    header += struct.pack("<QH6x", 0x1122334455667788, 3)
    return ethernet + header + body + TAG


@pytest.fixture
def dissect(tmp_path):
    """Gives a row of the named fields for each frame."""

    def run(frames, *fields, snap=65535):
        capture = tmp_path / "frames.pcap"
        records = (struct.pack("<4I", 0, 0, len(each[:snap]), len(each)) + each[:snap] for each in frames)
        capture.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, snap, 1) + b"".join(records))
        script = ROOT / "tools/wireshark/tidecast.lua"
        command = ["tshark", "-n", "-X", f"lua_script:{script}", "-r", capture, "-T", "fields"]
        command += [f"-e{field}" for field in (*fields, "_ws.lua.error")]
        output = subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout
        rows = [line.split("\t") for line in output.splitlines()]
        assert [row.pop() for row in rows] == [""] * len(frames), "the script failed"
        return rows

    return run


def test_shows_every_field_and_ignores_padding(dissect):
    expected = {
        "version": str(VERSION),
        "kind": "4",
        "sender": "258",
        "receiver": "3",
        "body_size": "4",
        "key_id": "0xabcd",
        "incarnation": LIFE.hex(),
        "counter": str(2**60 + 1),
        "cluster": "0x1122334455667788",
        "head_size": "3",
        "body": b"body".hex(),
        "tag": TAG.hex(),
    }
    [row] = dissect([frame(kind=4, receiver=3) + bytes(9)], *(f"tidecast.{name}" for name in expected))
    assert dict(zip(expected, row)) == expected


def test_names_every_kind_that_the_source_defines(dissect):
    assert "heartbeat" in KINDS
    kinds = {**KINDS, "kind 200": 200}
    rows = dissect([frame(kind=number, body=b"") for number in kinds.values()], "_ws.col.Info")
    assert rows == [[f"{name} 258 > all #{2**60 + 1}, 0 bytes"] for name in kinds]


def test_flags_truncated_frames_and_other_versions(dissect):
    cut = [frame()[:size] for size in range(15, len(frame()))]
    rows = dissect([*cut, frame(version=VERSION + 1), frame()], "_ws.expert.message")
    assert rows == [["Truncated frame"]] * len(cut) + [["Other frame version"], [""]]


def test_a_capture_of_headers_alone_is_not_a_fault(dissect):
    assert dissect([frame()], "tidecast.sender", "_ws.expert.message", snap=64) == [["258", ""]]
