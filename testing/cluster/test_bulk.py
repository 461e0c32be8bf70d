"""import, export, backup and changes on a running cluster."""
import csv
import json
import os
import random
import select
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import STEADY
from harness import TIDECAST, eventually, tidecast

MARKER = "tidecast:import"


@pytest.fixture
def spawn():
    """Starts `tidecast` in the background, and ends it with the test."""
    processes = []

    def start(*arguments, stdout=subprocess.PIPE, stdin=None):
        processes.append(subprocess.Popen([TIDECAST, *map(str, arguments)], stdin=stdin, stdout=stdout,
                                          stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def on(lab, *arguments, node=5, **options):
    return tidecast(*arguments, "--server", lab.address(node), **options)


def refusal(lab, *arguments, **options):
    result = on(lab, *arguments, check=False, **options)
    assert result.returncode == 1, result
    return result.stderr


def write_book(file, rows, value="v"):
    book = {f"account:{row}": f"{value}{row}" for row in range(rows)}
    file.write_text("key,value\n" + "".join(f"{key},{value}\n" for key, value in book.items()))
    return book


def whole(file):
    """The arguments that import it on its producer's word."""
    return file, "--bytes", file.stat().st_size


def exported(lab, *options):
    lines = on(lab, "export", "-", "--format", "jsonl", *options).stdout.splitlines()
    return {row["key"]: row["value"] for row in map(json.loads, lines)}


def rows_loaded(lab):
    marker = lab.read(6, MARKER)[1]
    return int(marker.split()[2].removeprefix(b"rows=")) if marker else 0


def start_slow_import(lab, spawn, file):
    process = spawn("import", *whole(file), "--server", lab.address(5), "--rate", 2000)
    eventually(lambda: rows_loaded(lab) > 0)
    return process


def changes(lab, first, *options, **run_options):
    lines = on(lab, "changes", "--from", first, "--json", *options, **run_options).stdout.splitlines()
    return [json.loads(line) for line in lines]


@pytest.mark.parametrize("name", ["book.csv", "book.jsonl"])
def test_any_bytes_survive_export_and_import(lab, tmp_path, name):
    chance = random.Random(1)
    book = {chance.randbytes(1 + row % 40): chance.randbytes(row) for row in range(500)}
    book |= {b"=1+1": b"@A1", b'a,"b"': "é\r\n".encode(), b"": b"", b"k" * 1024: chance.randbytes(256 * 1024)}
    client = lab.client()
    lab.converge(client.pipeline(("PUT", key, value) for key, value in book.items())[-1])
    file = tmp_path / name
    assert f"Exported {len(book)} rows" in on(lab, "export", file).stdout
    assert file.stat().st_mode & 0o777 == 0o600
    assert "--force" in refusal(lab, "export", file)
    if name.endswith("csv"):
        csv.field_size_limit(1 << 20)
        assert not {cell[0] for row in csv.reader(file.read_text().split("\n")) for cell in row} & set("=+-@")

    client.pipeline(("REMOVE", key) for key in book)
    assert f"{len(book)} rows" in tidecast("import", "--check", file).stdout
    on(lab, "import", file)
    assert {key: client.call("READ", key)[1] for key in book} == book
    assert client.info()["keys"] == len(book) + 1
    assert client.call("READ", MARKER)[1].startswith(b"done")


def test_a_killed_import_resumes_with_the_same_rows_only(lab, tmp_path, spawn):
    book = write_book(tmp_path / "book.csv", 60_000)
    process = start_slow_import(lab, spawn, tmp_path / "book.csv")
    process.kill()
    assert "import is unfinished" in refusal(lab, "export", tmp_path / "half.csv")
    assert not list(tmp_path.glob("half*"))
    assert len(exported(lab, "--half-loaded")) == rows_loaded(lab)
    write_book(tmp_path / "changed.csv", 60_000, value="w")
    assert "it has changed" in refusal(lab, "import", *whole(tmp_path / "changed.csv"))

    last = lab.client().call("PUT", "account:0", "newer")
    assert "Resumed after row" in on(lab, "import", *whole(tmp_path / "book.csv")).stdout
    lab.converge()
    assert exported(lab) == book | {"account:0": "newer"}
    operations = [change["op"] for write in changes(lab, last) for change in write["changes"]]
    assert operations.count("forget") == 2  # Neither run leaves its ONCE record behind.


def test_an_import_that_was_killed_before_its_report_loads_nothing_again(start_lab, tmp_path, spawn):
    lab, file = start_lab(6, "--machine-faults", settings=STEADY), tmp_path / "book.csv"
    write_book(file, 300)
    lab.run("disk", "voters", "--sync-delay", "400ms")
    process = spawn("import", *whole(file), "--server", lab.address(5), stdout=subprocess.DEVNULL)
    with lab.client(6) as reader:
        eventually(lambda: (reader.call("READ", MARKER)[1] or b"").startswith(b"done"))
    process.kill()
    lab.run("disk", "voters", "--sync-delay", 0)
    client = lab.client()
    last = client.call("PUT", "account:7", "traded")
    for _ in range(2):
        assert on(lab, "import", *whole(file), check=False).returncode == 3
    assert client.call("READ", "account:7")[1] == b"traded"
    assert "loading" not in str(changes(lab, last))
    assert "Imported 300 rows" in on(lab, "import", *whole(file), "--restart").stdout
    assert client.call("READ", "account:7")[1] == b"v7"


def test_an_export_of_a_prefix_waits_until_its_writes_are_acknowledged(start_lab):
    lab = start_lab(5, "--machine-faults", settings=STEADY)
    client, primary = lab.client(), lab.primary()
    last = client.call("PUT", "limit:7", "100") + 1
    lab.run("disk", primary, "--sync-delay", "2s")
    client.send("PUT", "limit:7", "900")
    lab.read(5, "limit:7", after=last)
    assert exported(lab, "--prefix", "limit:") == {"limit:7": "900"}
    assert select.select([client.socket], [], [], 0.5)[0]
    lab.run("disk", primary, "--sync-delay", 0)


def test_an_export_takes_several_prefixes(lab):
    lab.converge(lab.client().call("WRITE", "PUT", "limit:7", 1, "PUT", "order:7", 2, "PUT", "pos,7", 3))
    assert exported(lab, "--prefix", "limit:", "--prefix", "pos,") == {"limit:7": "1", "pos,7": "3"}


def test_an_import_outlives_the_primary_that_it_was_given(lab, tmp_path, spawn):
    book = write_book(tmp_path / "book.csv", 60_000)
    primary = lab.primary()
    process = spawn("import", *whole(tmp_path / "book.csv"), "--server", lab.address(primary),
                    "--rate", 20_000)
    eventually(lambda: rows_loaded(lab) > 0)
    lab.run("kill", primary)
    assert rows_loaded(lab) < len(book)
    assert process.wait(120) == 0, process.communicate()
    lab.converge()
    assert exported(lab) == book


def test_a_resumed_import_outlives_the_node_that_it_was_given(lab):
    rows = ["key,value\n", *(f"account:{row},{'v' * 1000}\n" for row in range(2000))]
    command = ("import", "-", "--rows", "2000")
    assert on(lab, *command, input="".join(rows[:1500]) + "bad\n", check=False).returncode == 1
    primary = lab.primary()
    with subprocess.Popen([TIDECAST, *command, "--server", lab.address(primary)], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as process:
        process.stdin.write("".join(rows[:1000]))  # More than a pipe holds, so it is comparing them.
        lab.run("kill", primary)
        assert "Resumed after row 1499." in process.communicate("".join(rows[1000:]))[0]


def test_an_import_that_was_taken_over_writes_no_more(lab, tmp_path, spawn):
    write_book(tmp_path / "old.csv", 60_000)
    old = start_slow_import(lab, spawn, tmp_path / "old.csv")
    old.send_signal(signal.SIGSTOP)
    book = write_book(tmp_path / "new.csv", 60_000, value="w")
    on(lab, "import", *whole(tmp_path / "new.csv"), "--restart")
    old.send_signal(signal.SIGCONT)
    assert old.wait(120) == 1
    lab.converge()
    assert exported(lab) == book


def test_a_file_that_changes_under_an_import_is_not_done(lab, tmp_path, spawn):
    write_book(tmp_path / "book.csv", 8000)
    process = start_slow_import(lab, spawn, tmp_path / "book.csv")
    with open(tmp_path / "book.csv", "a") as file:
        file.write("late,1\n")
    assert "changed while it was being read" in process.communicate(timeout=120)[1]
    assert lab.client().call("READ", MARKER)[1].startswith(b"loading")


def test_an_import_goes_on_after_its_bad_row_is_mended(lab, tmp_path):
    file = tmp_path / "book.csv"
    book = write_book(file, 1000)
    good = file.read_text()
    file.write_text(good.replace("v700", "1,5").replace(",v900", ""))
    checked = tidecast("import", "--check", file, check=False)
    assert checked.returncode == 1 and "book.csv:702:" in checked.stderr and "book.csv:902:" in checked.stderr
    assert "book.csv:702: the row has 3 cells" in refusal(lab, "import", *whole(file))
    assert lab.client().call("READ", MARKER, "account:0")[1:] == [None, None]
    piped = ("import", "-", "--rows", 1000)
    assert "-:702: the row has 3 cells" in refusal(lab, *piped, input=file.read_text())
    assert "Resumed after row 700." in on(lab, *piped, input=good).stdout
    lab.converge()
    assert exported(lab) == book


def test_a_full_table_stops_an_import_at_a_known_row(lab, tmp_path):
    book = write_book(tmp_path / "book.csv", 400, value="v" * 100_000)
    assert "the table is full" in refusal(lab, "import", *whole(tmp_path / "book.csv"))
    lab.converge()
    assert exported(lab, "--half-loaded") == dict(list(book.items())[:rows_loaded(lab)])


def test_an_import_that_puts_nothing_leaves_no_name(lab, tmp_path):
    write_book(tmp_path / "book.csv", 400, value="v" * 100_000)
    names = []
    for _ in range(4):
        assert "the table is full" in refusal(lab, "import", *whole(tmp_path / "book.csv"))
        names.append(lab.client().call("ONCENAMES"))
    assert [len(each) for each in names] == [1] * 4


def restore_all(lab, *arguments):
    lab.run("kill", "voters")
    folders = [Path(lab.node(number)["data"]) for number in range(5)]
    for folder in folders:
        shutil.rmtree(folder)
    tidecast("restore", *arguments, "--data", folders[0])
    for folder in folders[1:]:
        tidecast("init", "--data", folder)
    lab.run("wipe", "replicas")
    lab.run("start", "all")


def test_an_import_must_be_told_to_load_again_after_a_restore_to_its_last_write(lab, tmp_path):
    write_book(tmp_path / "book.csv", 10)
    on(lab, "backup", tmp_path / "backup")
    printed = on(lab, "import", *whole(tmp_path / "book.csv")).stdout.split()[-1].rstrip(".")
    log = lab.node(lab.primary())["data"]
    lab.run("kill", "voters")
    shutil.move(log, tmp_path / "log")
    Path(log).mkdir()
    restore_all(lab, tmp_path / "backup", "--log", tmp_path / "log", "--until", printed)
    eventually(lambda: lab.client().call("PUT", "account:7", "later"))
    # A run that was killed at that write leaves the same state.
    rerun = on(lab, "import", *whole(tmp_path / "book.csv"), check=False)
    assert (rerun.returncode, rerun.stdout) == (3, "") and "give --restart" in rerun.stderr
    assert lab.client().call("READ", "account:7")[1] == b"later"
    assert "Resumed" not in on(lab, "import", *whole(tmp_path / "book.csv"), "--restart").stdout
    assert lab.client().call("READ", "account:7")[1] == b"v7"


def test_an_import_resumes_from_a_backup_taken_during_it(lab, tmp_path, spawn):
    book = write_book(tmp_path / "book.csv", 60_000)
    process = start_slow_import(lab, spawn, tmp_path / "book.csv")
    saved = on(lab, "backup", tmp_path / "backup").stdout
    process.kill()
    assert (tmp_path / "backup").stat().st_mode & 0o777 == 0o600
    assert saved.split()[-1].rstrip(".") in tidecast("inspect", tmp_path / "backup").stdout

    restore_all(lab, tmp_path / "backup")
    assert "Resumed after row" in on(lab, "import", *whole(tmp_path / "book.csv")).stdout
    lab.converge()
    assert exported(lab) == book
    assert "no longer reaches back" in refusal(lab, "changes", "--from", 1)


def test_a_backup_restores_to_an_equal_hash(lab, tmp_path):
    write_book(tmp_path / "book.csv", 5000)
    on(lab, "import", *whole(tmp_path / "book.csv"))
    sequence, state_hash = lab.converge(lab.client().call("PUT", "last", 1))
    saved = on(lab, "backup", tmp_path / "backup").stdout
    assert f"write {sequence}, with hash {state_hash.decode()}." in saved
    tidecast("restore", tmp_path / "backup", "--data", tmp_path / "restored")
    assert state_hash.decode() in tidecast("inspect", tmp_path / "restored").stdout


def test_a_node_that_refuses_reads_gives_no_backup(lab, tmp_path):
    (tmp_path / "backup").write_text("earlier")
    lab.run("partition", 5)
    eventually(lambda: lab.info(5)["serving"] == 0)
    assert "STALE" in refusal(lab, "backup", tmp_path / "backup", "--force")
    assert [file.read_text() for file in tmp_path.glob("backup*")] == ["earlier"]


def test_changes_shows_each_write_with_its_client(lab):
    client = lab.client()
    client.claim_of("desk")
    first = client.call("PUT", "a\n", b"\0" * 8)
    client.call(*client.once("desk", 1), "PATCH", "a\n", 0, "x", "REMOVE", "a\n")
    client.send(*client.once("desk", 2), "PATCH", "a\n", 0, "x")
    eventually(lambda: len(changes(lab, first)) == 3)
    put, add, guard = changes(lab, first)
    assert put["changes"] == [{"op": "put", "key_base64": "YQo=", "value_base64": "AAAAAAAAAAA="}]
    assert (add["seq"], add["client"], add["request"]) == (first + 1, "desk", 1)
    assert (guard["guard"], guard["changes"]) == ({"index": 1, "reason": "missing", "key_base64": "YQo="}, [])
    assert changes(lab, first + 1, "--until", first + 1, node=2) == [add]
    assert changes(lab, first + 3) == []
    assert f"ends at write {first + 2}" in refusal(lab, "changes", "--from", first + 4)
    text = on(lab, "changes", "--from", first).stdout.splitlines()
    assert text[2] == rf'{first + 2} {guard["time"]} "desk"#2 by "{guard["user"]}" guard 1 missing "a\x0a"'
    assert text[0].endswith(rf' - by "uid {os.geteuid()}" put "a\x0a" "' + r"\x00" * 8 + '"')

    lab.converge(first + 2)
    lab.run("kill", "0-2")
    without_primary = on(lab, "changes", "--from", first, check=False)
    assert without_primary.stdout.splitlines()[0] == text[0] and "no primary" in without_primary.stderr


def test_changes_follows_through_a_fail_over_and_a_partition(lab, tmp_path, spawn):
    file = tmp_path / "changes"
    with open(file, "w") as out:
        spawn("changes", "--from", 1, "--follow", "--json", "--server", lab.address(1), stdout=out)

    def write_and_see(value):
        eventually(lambda: lab.client().call("PUT", value, value))
        eventually(lambda: f'"value":"{value}"' in file.read_text())

    write_and_see("first")
    lab.run("kill", lab.primary())
    write_and_see("second")
    lab.run("partition", 1)
    write_and_see("third")
    writes = [json.loads(line) for line in file.read_text().splitlines()]
    assert writes[-1]["epoch"] > writes[0]["epoch"]
    for before, write in zip(writes, writes[1:]):
        assert write["seq"] == before["seq"] + 1 + write.get("discarded", 0)


def test_changes_says_when_the_log_is_gone(start_lab, tmp_path):
    lab = start_lab(5, settings={"storage.retain_log": "1MiB", "storage.checkpoint_after": "1MiB"})

    def trimmed():
        lab.client().pipeline(("PUT", "k", random.randbytes(100_000)) for _ in range(20))
        return all(lab.info(voter)["oldest_logged_seq"] > 2 for voter in range(5))

    eventually(trimmed)
    assert "no longer reaches back to write 1:" in refusal(lab, "changes", "--from", 1)
