"""What the data tools call atomic, acknowledged, a number or whole is so."""
import json
import os
import signal
import socket
from pathlib import Path

import pytest

from harness import eventually, tidecast
from resp_client import int64
from test_archive import Archiver, changes
from test_bulk import MARKER, on, refusal, restore_all, spawn, whole  # noqa: F401 (fixture)
from test_layout_tools import ACCOUNT, declare, put_account, values

MILLISECOND = 1799612830474000


def test_a_small_import_is_one_write_whatever_its_records_hold(lab, tmp_path):
    fields, file = [f"limit{n}" for n in range(40)], tmp_path / "book.csv"
    declare(lab, "wide:? " + " ".join(f"{name} INT" for name in fields), "padded:? note TEXT 2000",
            "huge:? note TEXT 200000")
    for book in (",".join(["key", *fields]) + "\n" + "".join(f"wide:{n}{',7' * 40}\n" for n in range(127)),
                 "key,note\n" + "".join(f"padded:{n},x\n" for n in range(127))):
        file.write_text(book)
        for source in (whole(file), ("-", "--rows", 127), ("-", "--bytes", len(book))):
            first = lab.client().call("PUT", "before", 1)
            on(lab, "import", *source, "--restart", input=book)
            prefixes = ("--prefix=wide:", "--prefix=padded:")
            assert len(changes("--server", lab.address(5), "--from", first, *prefixes)) == 1
    file.write_text("key,note\n" + "".join(f"huge:{n},x\n" for n in range(20)))
    assert "--rate" in refusal(lab, "import", *whole(file))
    assert values(lab, "huge:0") == [None]
    assert "Imported 20 rows" in on(lab, "import", *whole(file), "--rate", 1000).stdout


def test_the_last_of_joined_exports_needs_no_row_to_bring_its_layout(start_lab):
    source, copy = start_lab(5), start_lab(5)
    declare(source, "limit:? INT", "halt:? INT")
    source.converge(source.client().call("WRITE", "PUTINT", "limit:7", 1000))
    joined = "".join(on(source, "export", "-", "--prefix", prefix).stdout for prefix in ("limit:", "halt:"))
    on(copy, "import", "-", "--rows", 1, input=joined)
    assert sorted(on(copy, "layout", "show").stdout.splitlines()) == ["halt:? INT", "limit:? INT"]


@pytest.mark.parametrize("pattern", ["halt:?", "halt:desk"])
def test_an_export_whose_later_layout_has_keys_fails_its_check_and_changes_nothing(lab, tmp_path, pattern):
    manifest = {"version": 4, "rows": 1, "layouts": [ACCOUNT, f"{pattern} INT"]}
    file = tmp_path / "book.jsonl"
    file.write_text(json.dumps({"export": manifest, "key": "k", "value": "v"}) + "\n")
    client = lab.client()
    client.pipeline(("PUT", f"other:{n}", "v") for n in range(10_000))
    client.call("PUT", "halt:desk", "no")
    for source in ((file, "--check"), (file,), ("-",)):
        assert '"halt:desk" exist already' in refusal(lab, "import", *source, input=file.read_text())
    assert on(lab, "layout", "show").stdout == ""
    client.call("REMOVE", "halt:desk")
    assert "1 rows can be imported" in on(lab, "import", file, "--check").stdout
    assert "Imported 1 rows" in on(lab, "import", file).stdout


@pytest.mark.parametrize("name", ["book.csv", "book.jsonl"])
def test_a_record_that_lacks_a_required_field_is_named_and_the_advice_keeps_it(lab, tmp_path, name):
    declare(lab, "account:? limit INT", ACCOUNT)
    lab.converge(put_account(lab, "account:7", limit=1000))
    on(lab, "export", file := tmp_path / name)
    lab.client().call("REMOVE", "account:7")
    on(lab, "layout", "drop", "account:?")
    declare(lab, ACCOUNT)
    for flags in ([], ["--rows", 1]):
        said = refusal(lab, "import", file, *flags)
        assert "lacks the field state" in said and "drop it" in said and "damaged" not in said
    on(lab, "layout", "drop", "account:?")
    on(lab, "import", file)
    assert values(lab, "account:7") == [int64(1000)]


def test_an_import_that_stopped_at_a_pending_layout_finishes_it(lab, tmp_path):
    """A restore to the import's first write leaves what a crash of the primary there does."""
    manifest, file = {"version": 4, "rows": 1, "layouts": ["limit:? INT"]}, tmp_path / "book.jsonl"
    file.write_text(json.dumps({"export": manifest, "key": "limit:7", "value_int64": 1000}) + "\n")
    with Archiver(lab, archive := tmp_path / "archive") as archiver:
        archiver.reach(lab.converge(lab.client().call("PUT", "first", 1))[0])
        on(lab, "backup", tmp_path / "backup")
        on(lab, "import", file)
        archiver.reach(lab.client().call("PUT", "last", 1))
    pending = changes("--log", archive, "--from", 1, "--key", "tidecast:layouts")[0]["seq"]
    restore_all(lab, tmp_path / "backup", "--log", archive, "--until", pending)
    eventually(lambda: "pending" in on(lab, "layout", "show", check=False).stdout)
    assert "Imported 1 rows" in on(lab, "import", file).stdout
    assert values(lab, "limit:7") == [int64(1000)] and on(lab, "layout", "show").stdout == "limit:? INT\n"


def test_a_pipe_of_long_numbers_is_loaded_whole_or_not_at_all(lab):
    declare(lab, "price:? bid INT time INT")

    def prices(first, step):
        return "key,bid,time\n" + "".join(f"price:{n},1,{first + n * step}\n" for n in range(1000))

    piped = ("import", "-", "--rows", 1000)
    assert "--no-spreadsheet" in refusal(lab, *piped, input=prices(MILLISECOND, 10))
    assert values(lab, "price:0", MARKER) == [None, None]
    for first, step, flags in ((MILLISECOND, 1000, []), (MILLISECOND + 10, 1001, []),
                               (MILLISECOND, 10, ["--no-spreadsheet"])):
        assert "Imported 1000 rows" in on(lab, *piped, *flags, input=prices(first, step)).stdout
        assert values(lab, "price:0", "price:999") == [int64(1) + int64(first + n * step) for n in (0, 999)]


def test_a_last_known_state_is_exported_only_as_one(lab, tmp_path):
    lab.converge(lab.client().call("PUT", "limit", 9_000_000))
    on(lab, "backup", "--last-known", saved := tmp_path / "saved")
    on(lab, "backup", ordinary := tmp_path / "ordinary")
    refused = tidecast("export", "-", "--backup", saved, check=False)
    assert (refused.returncode, refused.stdout) == (1, "") and "last known state" in refused.stderr
    assert tidecast("export", "-", "--backup", ordinary, "--last-known", check=False).returncode == 1
    for file in (tmp_path / "book.csv", tmp_path / "book.jsonl"):
        assert "of a last known state" in tidecast("export", file, "--backup", saved, "--last-known").stdout
        assert "last_known" in file.read_text() and "1 rows" in tidecast("import", "--check", file).stdout


def test_an_archive_names_fields_from_any_write_on_and_guesses_no_number(lab, tmp_path):
    whole_log, late = tmp_path / "whole", tmp_path / "late"
    with Archiver(lab, whole_log) as archiver:
        archiver.reach(lab.client().call("PUT", "first", 1))
        declare(lab, ACCOUNT)
        put_account(lab, "account:7", limit=1000, state="shut")
        lab.client().call("PUT", "between", 1)
        number = lab.client().call("WRITE", "PATCHFIELDS", "account:7", 1, "state", "open")
        archiver.reach(number)
    with Archiver(lab, late, "--from", str(number)) as archiver:
        archiver.reach(number)

    def shown(archive):
        result = tidecast("changes", "--log", archive, "--from", number, "--key", "account:7", "--json")
        change, = json.loads(result.stdout)["changes"]
        assert "value_int64" not in change and ("fields" in change) != ("--backup" in result.stderr)
        return change.get("fields")

    assert shown(whole_log) == shown(late) == {"state": "open"}
    for note in tmp_path.glob("*/layouts-*"):
        note.write_bytes(note.read_bytes()[:-1])
    assert (shown(whole_log), shown(late)) == ({"state": "open"}, None)


def test_a_pruned_archive_still_names_fields(start_lab, tmp_path):
    lab, archive = start_lab(5, settings={"storage.retain_log": "128MiB"}), tmp_path / "archive"
    with Archiver(lab, archive) as archiver:
        archiver.reach(lab.client().call("PUT", "first", 1))
        declare(lab, ACCOUNT)
        notes = set(archive.glob("layouts-*"))
        while len(list(archive.glob("log-*"))) < 2:
            archiver.reach(lab.client().pipeline(("PUT", "k", os.urandom(250_000)) for _ in range(30))[-1])
        eventually(lambda: set(archive.glob("layouts-*")) - notes)
        archiver.reach(number := put_account(lab, "account:7", limit=1000, state="open"))
    min(archive.glob("log-*")).unlink()
    write, = changes("--log", archive, "--from", number, "--key", "account:7")
    assert write["changes"][0]["fields"] == {"limit": 1000, "state": "open"}


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_tool_that_a_signal_ends_leaves_no_file(tmp_path, spawn, number):  # noqa: F811
    (folder := tmp_path / "backups").mkdir()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        process = spawn("backup", folder / "book.backup", "--server", "%s:%d" % silent.getsockname())
        with silent.accept()[0]:
            assert any(file.resolve().parent == folder for file in Path(f"/proc/{process.pid}/fd").iterdir())
            process.send_signal(number)
            assert process.wait() == -number
    assert not list(folder.iterdir())
