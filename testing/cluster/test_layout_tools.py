"""`tidecast layout`, and named fields in import, export, changes and site lost."""
import csv
import json
import shutil
from pathlib import Path

import pytest

from harness import NEEDS_ROOT, eventually, tidecast
from resp_client import ReplyError, int64
from test_archive import Archiver, changes
from test_bulk import on, refusal, restore_all, whole
from test_sites import PROMOTE, await_closed, put_at_both, site, start_sites  # noqa: F401

ACCOUNT = "account:? limit INT state TEXT 8"
GROWN = ACCOUNT + " used INT notes BYTES 3"
LARGEST = 2**53 - 1


def declare(lab, *words):
    on(lab, "layout", "declare", *words)
    lab.converge()


def put_account(lab, key, **fields):
    words = [word for field in fields.items() for word in field]
    return lab.client().call("WRITE", "PUTFIELDS", key, len(fields), *words)


def values(lab, *keys):
    return lab.read(5, *keys, after=lab.converge()[0])[1:]


def fill(lab):
    declare(lab, ACCOUNT, "limit:? INT", "unused:? n INT")
    put_account(lab, "account:1", limit=-LARGEST, state="=öppen")
    declare(lab, GROWN)
    put_account(lab, "account:2", limit=1000, state="", used=250, notes=b"\xff\0\0")
    lab.converge(lab.client().call("WRITE", "PUTINT", "limit:7", LARGEST, "PUT", "raw", b"\xfe"))
    return ("account:1", "account:2", "limit:7", "raw")


@pytest.mark.parametrize("name", ["book.jsonl", "book.csv"])
def test_an_export_gives_an_empty_cluster_the_same_layouts_and_bytes(start_lab, tmp_path, name):
    source, copy = start_lab(5), start_lab(5)
    keys = fill(source)
    assert "Exported 4 rows" in on(source, "export", file := tmp_path / name).stdout
    with open(file, encoding="utf-8") as text:
        if name.endswith(".csv"):
            row = next(row for row in csv.DictReader(text) if row["key_escaped"] == "account:2")
            assert (row["limit"], row["used"], row["notes"]) == ("1000", "250", "base64:/wAA")
        else:
            assert {"limit": 1000, "state": "", "used": 250, "notes": {"base64": "/wAA"}} in [
                json.loads(line).get("fields") for line in text]
    assert "4 rows can be imported" in tidecast("import", file, "--check").stdout
    for flags in ([], ["--restart"]):
        assert "Imported 4 rows" in on(copy, "import", file, *flags).stdout
        assert values(copy, *keys) == values(source, *keys)
        assert copy.client().call("LAYOUTS")[1:] == source.client().call("LAYOUTS")[1:]


def test_exports_of_prefixes_and_of_no_rows_carry_their_layouts(start_lab, tmp_path):
    source, copy = start_lab(5), start_lab(5)
    keys = fill(source)[:3]
    on(source, "export", file := tmp_path / "none", "--prefix", "unused:")
    assert "Imported 0 rows" in on(copy, "import", file).stdout
    assert on(copy, "layout", "show").stdout == "unused:? n INT\n"
    joined = "".join(on(source, "export", "-", "--prefix", prefix).stdout for prefix in ("acc", "limit:7"))
    assert "Imported 3 rows" in on(copy, "import", "-", "--rows", 3, input=joined).stdout
    assert values(copy, *keys) == values(source, *keys)


def test_a_persons_file_loads_into_declared_keys_or_changes_nothing(lab, tmp_path):
    declare(lab, ACCOUNT)
    file = tmp_path / "accounts.csv"
    rows = "\ufeffKey;Limit;State\r\n" + "".join(f"account:{row};{row};open\r\n" for row in range(1000))
    for last, cause in (("account:x;1.000;open", "not an int64"), ("acount:x;1;open", "has none"),
                        ("account:x;1234567890123450;open", "spreadsheet")):
        file.write_bytes(f"{rows}{last}\r\n".encode())
        assert cause in refusal(lab, "import", *whole(file))
        assert cause in refusal(lab, "import", *whole(file), "--check")
    assert "no raw bytes" in refusal(lab, "import", "-", "--rows", 1, input="key,value\naccount:1,1000\n")
    assert values(lab, "account:1", "tidecast:import") == [None, None]
    file.write_bytes(rows.encode())
    assert "give --server" in tidecast("import", *whole(file), "--check", check=False).stderr
    assert "Imported 1000 rows" in on(lab, "import", *whole(file)).stdout
    assert values(lab, "account:999") == [int64(999) + b"open\0\0\0\0"]


def test_records_of_many_small_fields_fit_in_an_imports_writes(lab):
    names = [f"f{field}" for field in range(256)]
    declare(lab, "wide:?", *(word for name in names for word in (name, "TEXT", 1)))
    book = "".join(",".join(row) + "\n" for row in [["key", *names],
                                                    *([f"wide:{row}", *"x" * 256] for row in range(300))])
    on(lab, "import", "-", "--rows", 300, input=book)
    assert values(lab, "wide:299") == [b"x" * 256]


def test_a_layout_that_the_cluster_refuses_stops_an_import_before_its_rows(lab):
    lab.client().call("PUT", "limit:7", "text")
    book = '{"export":{"version":4,"rows":1,"layouts":["limit:? INT"]},"key":"other","value":"v"}\n'
    assert "layout check" in refusal(lab, "import", "-", input=book)
    assert values(lab, "other", "tidecast:import") == [None, None]


def test_layouts_are_declared_shown_and_dropped_through_a_fail_over(lab, tmp_path):
    file = tmp_path / "layouts.txt"
    file.write_bytes(f"\ufeff# The book\r\n\r\nLAYOUT {ACCOUNT}\r\nlimit:?\tINT  # dollars\r\n".encode())
    assert on(lab, "layout", "show").stdout == ""
    lab.run("kill", lab.primary())
    declare(lab, "--file", file)
    declare(lab, *GROWN.split())
    shown = on(lab, "layout", "show").stdout
    assert shown == f"{ACCOUNT}  # as first declared\n{GROWN}\nlimit:? INT\n"
    on(lab, "layout", "declare", "--file", "-", input=shown)
    assert "overlaps" in refusal(lab, "layout", "declare", "first:? INT", "a:? INT", "a:1 INT")
    assert ":1: the field n needs a type" in refusal(lab, "layout", "declare", "--file", "-", input="a:? n")
    put_account(lab, "account:1", limit=1, state="")
    refusal(lab, "layout", "drop", "account:?")
    assert "no layout has the pattern" in refusal(lab, "layout", "drop", "limits:?")
    on(lab, "layout", "drop", "limit:?")
    assert on(lab, "layout", "show").stdout == shown.replace("limit:? INT\n", "")


def test_a_book_of_0_8_is_checked_mended_and_declared(lab, tmp_path):
    """Release 0.8.0 wrote it: see write_book_to_audit.py."""
    shutil.unpack_archive(Path(__file__).parent / "data/audited-of-0.8.tar.xz", tmp_path)
    layouts = ("limit:? INT", "exposure:? INT", ACCOUNT)
    found = tidecast("layout", "check", "--backup", tmp_path / "backup", *layouts, check=False)
    assert found.returncode == 2
    for line in ('"limit:7" is 808464433, but may mean "1000"', "may mean 1000 and 250", 'may mean "150"',
                 'It holds "100000000"', 'limit: from 100 at "account:1"', '"counter"',
                 "1 value cannot fit, and there are 4 suspects"):
        assert line in found.stdout, found.stdout

    restore_all(lab, tmp_path / "backup")
    lab.converge()
    assert on(lab, "layout", "check", *layouts, check=False).stdout == found.stdout
    assert "layout check" in refusal(lab, "layout", "declare", *layouts)
    assert "limit:9" in refusal(lab, "layout", "declare", "--adopt", *layouts)
    lab.converge(lab.client().call("REMOVE", "limit:9"))
    assert on(lab, "layout", "check", *layouts, check=False).returncode == 3
    assert "--accept-suspects" in refusal(lab, "layout", "declare", "--adopt", *layouts)
    declare(lab, "--adopt", "--accept-suspects", *layouts)
    client = lab.client()
    lab.converge(client.call("WRITE", "PUTINT", "limit:7", 1000, "PUTINT", "limit:8", 150,
                             "PATCHINT", "account:3", "limit", 1000))
    assert "0 values cannot fit, and there are 0 suspects" in on(lab, "layout", "check").stdout
    with pytest.raises(ReplyError, match="GUARD"):
        client.call(*client.once("desk", 1), "ADD", "exposure:7", "value", 500_000_000,
                    "ATMOSTKEY", "exposure:7", "value", "limit:7", "value")


def test_an_export_of_0_8_is_imported_before_its_layouts_are_declared(lab, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data/audited-of-0.8.tar.xz", tmp_path)
    declare(lab, ACCOUNT)
    assert "before you declare" in refusal(lab, "import", tmp_path / "book.jsonl")
    on(lab, "layout", "drop", "account:?")
    on(lab, "import", tmp_path / "book.jsonl")
    declare(lab, "--adopt", "--accept-suspects", ACCOUNT)
    assert '"fields":{"limit":100,"state":"open"}' in on(lab, "export", "-").stdout


def only_changes(*arguments):
    return [change for write in changes(*arguments, "--prefix", "account:") for change in write["changes"]]


def test_changes_name_the_fields_of_writes_under_a_layout(lab, tmp_path):
    client, server = lab.client(), ("--server", lab.address(5))
    client.claim_of("desk")
    with Archiver(lab, archive := tmp_path / "archive") as archiver:
        client.call("PUT", "account:1", int64(5) + b"raw\0\0\0\0\0")
        declare(lab, "--adopt", ACCOUNT)
        declare(lab, GROWN)
        on(lab, "backup", tmp_path / "backup")
        first = put_account(lab, "account:2", limit=1000, state="12345", used=0, notes="abc")
        last = client.call(*client.once("desk", 1), "ADD", "account:2", "used", 250,
                           "PATCHFIELDS", "account:2", 1, "state", "1", "PATCH", "account:2", 25, "B")
        archiver.reach(last)
    record = {"limit": 1000, "state": "12345", "used": 0, "notes": {"base64": "YWJj"}}
    for source in ((*server, "--from", 1), (*server, "--from", first), ("--log", archive, "--from", 1),
                   ("--log", archive, "--backup", tmp_path / "backup")):
        *earlier, put, added, state, notes = only_changes(*source)
        assert ["fields" in change for change in earlier] == [False] * (source[-1] == 1)
        assert (put["fields"], added["fields"], added["value_int64"]) == (record, {"used": 250}, 250)
        assert state["fields"] == {"state": "1"} and "value_int64" not in state
        assert (notes["fields"], notes["partly"]) == ({}, ["notes"])
    assert (added["before_fields"], added["after_fields"]) == (record, {**record, "used": 250})
    put, patches = on(lab, "changes", "--from", first).stdout.splitlines()
    assert put.endswith('put "account:2" {limit=1000 state="12345" used=0 notes="abc"}')
    assert patches.endswith('{used=250} patch "account:2" {state="1"} patch "account:2" {notes+1="B"}')


def test_changes_name_no_write_by_a_layout_that_came_later(lab):
    declare(lab, "account:? old INT")
    first = put_account(lab, "account:1", old=1)
    lab.client().call("REMOVE", "account:1")
    on(lab, "layout", "drop", "account:?")
    declare(lab, "account:? new INT")
    put_account(lab, "account:1", new=2)
    for start, oldest in ((1, {"old": 1}), (first, None)):
        found = only_changes("--server", lab.address(5), "--from", start)
        assert [change.get("fields") for change in found] == [oldest, None, {"new": 2}]


@NEEDS_ROOT
def test_lost_writes_have_named_fields(start_sites):  # noqa: F811
    old, new, link = start_sites()
    declare(old, ACCOUNT)
    kept = put_at_both(old, "k")
    link("cut")
    eventually(lambda: put_account(old, "account:1", limit=900, state="open"))
    site(new, *PROMOTE)
    link("heal")
    await_closed(old, "yielded")
    named = 'put "account:1" {limit=900 state="open"}'
    assert named in site(old, "lost", "--promoted", new.address(0)).stdout
    survivors = [f"--survivor={voter}={old.node(voter)['data']}" for voter in range(3)]
    old.run("kill", "all")
    assert named in tidecast("site", "lost", "--kept", kept, *survivors).stdout


def test_the_check_and_the_adoption_agree(lab):
    client = lab.client()
    for kind, (layouts, stored, status) in enumerate([
            (["INT"], b"500k\0\0\0\0", 3), (["INT"], b"$1000\0\0\0", 3), (["INT"], b"\0\0zD\0\0\0\0", 3),
            (["INT"], int64(5_000_000), 0), (["a INT", "a INT b INT"], int64(1000, 250), 2),
            (["a INT", "a INT b INT"], int64(1000), 0)]):
        layouts = [f"kind{kind}:? {fields}" for fields in layouts]
        client.call("PUT", f"kind{kind}:1", int64(70_000))
        lab.converge(client.call("PUT", f"kind{kind}:2", stored))
        assert on(lab, "layout", "check", *layouts, check=False).returncode == status, stored
        adoption = on(lab, "layout", "declare", "--adopt", *layouts, check=False)
        assert adoption.returncode == (status != 0), stored
    for command in ("check", "declare"):
        assert "only gain fields" in refusal(lab, "layout", command, "new:? a INT b INT", "new:? a INT")
        assert "needs a size" in refusal(lab, "layout", command, "new:? a INT", "new:? a INT b TEXT")
    assert "new" not in on(lab, "layout", "show").stdout
