"""Files that are cut short, hold integers or repeat keys, imported into a running cluster."""
import json
import os
import subprocess

import pytest

from harness import TIDECAST, tidecast
from resp_client import ReplyError, int64

MARKER = "tidecast:import"


@pytest.mark.parametrize("name", ["book.csv", "book.jsonl"])
def test_an_export_that_was_cut_short_is_never_done(lab, tmp_path, name):
    server = ["--server", lab.address(5)]
    client = lab.client()
    keys = [f"limit:{n}" for n in range(200)]
    lab.converge(client.pipeline(("PUT", key, "9500000") for key in keys)[-1])
    file = tmp_path / name
    tidecast("export", file, *server)
    whole = file.read_text()
    client.pipeline(("REMOVE", key) for key in keys)

    middle = whole.index("9500000", len(whole) // 2)
    for cut in (middle + 3, whole.index("\n", middle) + 1):
        result = tidecast("import", "-", *server, input=whole[:cut], check=False)
        assert result.returncode == 1 and "cut short" in result.stderr and "200 rows" in result.stderr
        assert client.call("READ", MARKER)[1].startswith(b"loading")
        lab.converge()
        half = tidecast("export", "-", "--half-loaded", "--format", "jsonl", *server)
        stored = {row["key"]: row["value"] for row in map(json.loads, half.stdout.splitlines())}
        assert stored.keys() < set(keys) and set(stored.values()) == {"9500000"}
    assert "Resumed after row" in tidecast("import", file, *server).stdout
    _, marker, *values = client.call("READ", MARKER, *keys)
    assert marker.startswith(b"done") and set(values) == {b"9500000"}


@pytest.mark.parametrize("name", ["book.csv", "book.jsonl"])
def test_an_export_with_a_changed_byte_is_never_done(lab, tmp_path, name):
    server, client, file = ["--server", lab.address(5)], lab.client(), tmp_path / name
    lab.converge(client.call("PUT", "state:7", "limit=10000000"))
    tidecast("export", file, *server)
    client.call("REMOVE", "state:7")
    file.write_text(file.read_text().replace("limit=1", "limit=9"))
    with file.open() as redirected:
        for source, options in ((file, {}), ("-", {"stdin": redirected})):
            assert "damaged" in tidecast("import", source, *server, check=False, **options).stderr
    assert client.call("READ", MARKER, "state:7")[1:] == [None, None]
    piped = {"input": file.read_text(), "check": False}
    assert "damaged" in tidecast("import", "-", *server, **piped).stderr
    assert client.call("READ", MARKER, "state:7")[1:] == [None, None]
    # At this rate the row is sent before the pipe's end is read.
    assert "damaged" in tidecast("import", "-", "--rate", 1, *server, **piped).stderr
    assert client.call("READ", MARKER)[1].startswith(b"loading")
    tidecast("import", file, "--rows", 1, *server)
    assert client.call("READ", "state:7")[1] == b"limit=90000000"


def test_a_pipe_needs_its_number_of_rows_and_a_doubtful_file_stores_nothing(lab, tmp_path):
    server, file = ["--server", lab.address(5)], tmp_path / "book.csv"
    for book in ("key,value\nlimit,1\n", "key,value\n", '{"key":"limit","value":"1"}\n'):
        assert "--rows" in tidecast("import", "-", *server, input=book, check=False).stderr
    for book, cause in (("key,value\nlimit,1\nexposure,95", "add --bytes 29"),
                        ("key,value\nlimit,1\n", "add --rows 1"),
                        ("key,value\nlimit,1\nexposure,95".ljust(700, "\0"), "ends in zero bytes"),
                        ('key,value\nlimit,1\na,"Big\nb,20"\n', "quotes on lines 3 and 4")):
        file.write_text(book)
        for flags in (server, ["--check"]):
            refused = tidecast("import", file, *flags, check=False)
            assert refused.returncode == 1 and cause in refused.stderr
    assert lab.client().call("READ", MARKER, "limit")[1:] == [None, None]


def test_imported_integers_work_in_guards_and_duplicates_are_reported(lab):
    book = "key, value_int64\rlimit:42, 5\rexposure:42, -3\rlimit:42, 10000000\r"
    server = ["--server", lab.address(5)]
    tidecast("layout", "declare", "limit:? INT", "exposure:? INT", *server)
    short = tidecast("import", "-", "--rows", 4, *server, input=book, check=False)
    assert "it should have 4 rows" in short.stderr
    result = tidecast("import", "-", "--rows", 3, *server, input=book)
    assert '-:4: duplicate key "limit:42"' in result.stderr
    client = lab.client()
    client.call(*client.once("desk", 1), "ATMOST", "limit:42", 0, 10**7, "ADD", "exposure:42", 0, 4)
    with pytest.raises(ReplyError, match="GUARD"):
        client.call(*client.once("desk", 2), "ATMOST", "limit:42", 0, 10**7 - 1,
                    "ADD", "exposure:42", 0, 4)
    assert client.call("READ", "limit:42", "exposure:42")[1:] == [int64(10_000_000), int64(1)]


@pytest.mark.parametrize("book, cause", [("key,value\nlimit:42\u00a0,1\n", "U+00A0"),
                                         ('{"key":"\\u200blimit:42","value":"1"}\n', "U+200B"),
                                         ("key,value,value_int64\nlimit:42,,\n", "has no value")])
def test_a_look_alike_key_or_a_row_with_no_value_stores_nothing(lab, book, cause):
    last = lab.client().call("PUT", "limit:42", int64(5))
    result = tidecast("import", "-", "--rows", 1, "--server", lab.address(5), input=book, encoding="utf-8",
                      check=False)
    assert result.returncode == 1 and cause in result.stderr
    assert lab.client().call("PUT", "next", 1) == last + 1


def test_a_command_does_its_work_though_nobody_reads_its_messages(lab, tmp_path):
    (tmp_path / "book.csv").write_text("key,value\nlimit,1\nlimit,100\n")  # It draws a warning.
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open(write_end) as broken:
        codes = [subprocess.run([TIDECAST, "import", tmp_path / name, "--rows=2", "--server", lab.address(5)],
                                stderr=broken).returncode for name in ("book.csv", "missing.csv")]
    assert codes == [0, 1] and lab.client().call("READ", "limit")[1] == b"100"
