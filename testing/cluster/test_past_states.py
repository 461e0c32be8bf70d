"""`export --backup`, and the tools on a book that is larger than what they keep in memory."""
import json
import os

from cluster import STEADY
from harness import eventually, tidecast
from test_archive import Archiver, changes, refusal
from test_restore import back_up


def exported(*options, **run_options):
    lines = tidecast("export", "-", *options, **run_options).stdout.splitlines()
    return {row["key"]: row["value"] for row in map(json.loads, lines) if "key" in row}


def test_an_export_gives_the_state_at_a_time(lab, tmp_path):
    backup, archive, client = tmp_path / "backup", tmp_path / "archive", lab.client()
    files = ("--backup", backup, "--log", archive)
    with Archiver(lab, archive) as archiver:
        before = client.call("PUT", "limit:7", "open")
        archiver.reach(before)
        client.call("PUT", "other", "x")
        lab.converge(client.call("PUT", "order:1", "new"))
        back_up(lab, backup)
        client.call("PATCH", "order:1", 0, "old")
        moment = client.call("PUT", "order:2", "new")
        client.call("REMOVE", "order:1")
        archiver.reach(client.call("PUT", "limit:7", "shut"))
    times = {write["seq"]: write["time"] for write in changes("--log", archive, "--from", before)}

    then = {"limit:7": "open", "order:1": "old", "order:2": "new"}
    assert exported(*files, "--until-time", times[moment], "--prefix", "limit:", "--prefix", "order:") == then
    assert exported(*files, "--until", moment) == then | {"other": "x"}
    assert exported("--backup", backup, "--prefix", "order:") == {"order:1": "new"}
    assert exported(*files) == exported("--server", lab.address(5))

    file = tmp_path / "then.csv"
    assert "use an older backup" in refusal("export", file, *files, "--until-time", times[before])
    assert "may lack later writes" in refusal("export", file, *files, "--until-time", "2200-01-01T00:00:00Z")
    assert not file.exists()
    said = tidecast("export", file, *files, "--until", moment + 1).stdout
    assert f"3 rows as of write {moment + 1}" in said
    assert "3 rows can be imported" in tidecast("import", file, "--check").stdout


def test_an_export_leaves_out_a_write_that_was_never_committed(start_lab, tmp_path):
    lab = start_lab(5, settings=STEADY)
    primary, client = lab.primary(), lab.client()
    made = client.call("PUT", "made", "yes")
    lab.converge(made)
    back_up(lab, tmp_path / "backup")
    lab.run("partition", primary)
    client.send("PUT", "phantom", "yes")
    eventually(lambda: lab.primary() != primary)
    lab.run("kill", primary)
    files = ("--backup", tmp_path / "backup", "--log", lab.node(primary)["data"])
    assert f"give --until {made}" in refusal("export", "-", *files)
    assert exported(*files, "--until", made) == {"made": "yes"}


def test_every_tool_spills_a_large_book_and_gives_the_same_answers(start_lab, tmp_path):
    lab = start_lab(5, memory="128MiB", settings=STEADY)
    backup, archive, client = tmp_path / "backup", tmp_path / "archive", lab.client()
    book = {f"k{number}": f"{number:08}" * 16_000 for number in range(600)}
    for key, value in book.items():
        last = client.call("PUT", key, value)
    with Archiver(lab, archive) as archiver:
        lab.converge(last)
        back_up(lab, backup)
        archiver.reach(last)
        last = client.pipeline(("PATCH", key, 0, "new") for key in book)[-1]
        archiver.reach(last)
    first, book = book["k1"], {key: "new" + value[3:] for key, value in book.items()}
    files = ("--backup", backup, "--log", archive)

    no_room = os.environ | {"TMPDIR": str(tmp_path / "none")}
    assert "TMPDIR" in tidecast("export", "-", *files, check=False, env=no_room).stderr
    assert exported(*files) == book
    assert exported("--server", lab.address(5)) == book
    assert exported("--server", lab.address(5), "--prefix", "k") == book
    [change] = [change for write in changes(*files, "--key", "k1") for change in write["changes"]]
    assert (change["before"], change["after"]) == (first, book["k1"])
    tidecast("restore", backup, "--log", archive, "--data", tmp_path / "new")
    assert lab.converge(last)[1].decode() in tidecast("inspect", tmp_path / "new").stdout

    voter = (lab.primary() + 1) % 5
    lab.converge(client.call("PUT", "k1", "so that the last write before is shown as committed"))
    lab.run("stop", voter)
    unmarked = tidecast("changes", "--log", lab.node(voter)["data"], "--from", last, "--until", last,
                        check=False, env=no_room)
    assert (unmarked.returncode, unmarked.stdout) == (1, "") and "TMPDIR" in unmarked.stderr
