"""Archives and exports of each format version, as write_stored_files.py and write_exports.py left them.
test_restore.py opens the folders."""
import json
import shutil
from pathlib import Path

import pytest

from cluster import SMALL_LOG
from harness import eventually, tidecast
from test_archive import changes, refusal
from test_disk_faults import BATCH_HEADER, BLOCK, flip_byte, write_some
from test_restore import back_up, lose_voters, start_voters
from write_exports import BOOK


@pytest.mark.parametrize("name", ["archived-by-0.4", *(f"written-by-0.{minor}" for minor in (5, 6, 7, 8))])
def test_a_backup_and_an_archive_of_a_release_give_its_last_state(lab, tmp_path, name):
    """The archive holds every kind of record, and a power cut."""
    shutil.unpack_archive(Path(__file__).parent / "data" / f"{name}.tar.gz", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    assert "no damage found" in tidecast("inspect", tmp_path / "archive").stdout
    writes = changes("--log", tmp_path / "archive", "--from", 1)
    assert writes[-1]["seq"] == expected["sequence"]
    assert {change["op"] for write in writes for change in write.get("changes", [])} == {
        "put", "patch", "remove", "forget", "claim"}

    folders = lose_voters(lab, tmp_path / "old")
    restored = tidecast("restore", tmp_path / "backup", "--data", folders[0], "--log", tmp_path / "archive")
    assert f"up to {expected['sequence']}." in restored.stdout
    start_voters(lab, folders)
    next_request = (*eventually(lambda: lab.client().once("desk", expected["once"] + 1)), "PUT", "new", 1)
    last = eventually(lambda: lab.client().call(*next_request))
    values = lab.read(0, *expected["values"], after=last)[1:]
    assert [None if value is None else value.hex() for value in values] == list(expected["values"].values())


def test_a_log_without_stamps_is_mended_and_its_files_never_pass_for_damage(start_lab, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data/written-by-0.8.tar.gz", tmp_path)
    lab = start_lab(5, settings=SMALL_LOG)
    folders = lose_voters(lab, tmp_path / "old")
    for folder in folders:
        shutil.copytree(tmp_path / "folder", folder)
    newest = sorted(folders[2].glob("log-*"))[-4]
    whole = newest.read_bytes()
    flip_byte(newest, BLOCK + BATCH_HEADER)
    assert "parity makes up" in tidecast("inspect", folders[2]).stdout
    start_voters(lab, folders)
    assert newest.read_bytes() == whole

    for _ in range(12):  # Until the log has come round, and could end amid an old file's bytes.
        lab.converge(eventually(lambda: write_some(lab, 10, 100_000, keys=1)))
        lab.run("kill", 2)
        tidecast("inspect", folders[2])
        lab.run("start", 2)
    assert not newest.exists()


def test_the_exports_of_each_release_import_whole(lab, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data/exports.tar.gz", tmp_path / "exports")
    oldest = tmp_path / "exports/0.3/book.csv"
    assert "header is repeated" in refusal("import", "--check", oldest)
    oldest.write_bytes(oldest.read_bytes().replace(b"\nkey,value", b"\nkey,'value"))  # As the manual says.

    files = sorted(tmp_path.glob("exports/*/book.*"))
    assert len(files) == 12
    for file in files:
        lab.client().pipeline(("REMOVE", key) for key in BOOK)
        rows = ["--rows", len(BOOK)] if file.parent == oldest.parent else []
        tidecast("import", file, *rows, "--restart", "--server", lab.address(5))
        assert lab.read(5, *BOOK, after=lab.converge()[0])[1:] == list(BOOK.values()), file


def test_an_archive_that_lacks_an_opening_before_its_first_write_is_rolled_forward(tmp_path):
    """0.5.1 made it: the archiver started, a backup of write 0, two handovers, and three writes."""
    shutil.unpack_archive(Path(__file__).parent / "data/archived-by-0.5.1-after-handovers.tar.gz", tmp_path)
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    assert "up to 3." in tidecast("restore", backup, "--data", tmp_path / "new", "--log", archive).stdout
    assert (tmp_path / "hash").read_text() in tidecast("inspect", tmp_path / "new").stdout
    writes = changes("--log", archive, "--backup", backup)
    assert [write["changes"][0]["after"] for write in writes] == ["100", "200", "300"]


def test_an_archive_that_names_no_cluster_is_rolled_forward(lab, tmp_path):
    """0.5.1 made it as its cluster was founded: limit 100, a backup, and limits 200 and 300."""
    shutil.unpack_archive(Path(__file__).parent / "data/archived-by-0.5.1-with-no-cluster.tar.gz", tmp_path)
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    assert "up to 3." in tidecast("restore", backup, "--data", tmp_path / "new", "--log", archive).stdout
    assert (tmp_path / "hash").read_text() in tidecast("inspect", tmp_path / "new").stdout
    writes = changes("--log", archive, "--backup", backup)
    assert [write["changes"][0]["before"] for write in writes] == ["100", "200"]

    assert "cannot be resumed" in refusal("archive", archive, "--server", lab.address(5))
    lab.converge(lab.client().call("PUT", "limit", 999))
    back_up(lab, tmp_path / "other")
    assert "different" in refusal("restore", tmp_path / "other", "--data", tmp_path / "no", "--log", archive)


def test_such_an_archive_refuses_a_stranger_whose_last_write_changed_no_key(lab, tmp_path):
    """0.5.1 made it in the same way: limit 100, a claim of `desk`, and limit 200."""
    shutil.unpack_archive(Path(__file__).parent / "data/archived-by-0.5.1-with-a-claim.tar.gz", tmp_path)
    lab.client().call("PUT", "limit", 999)
    lab.client().call("CLAIM", "desk")
    lab.converge(2)
    back_up(lab, tmp_path / "other")
    restore = ("--data", tmp_path / "new", "--log", tmp_path / "archive")
    assert "different" in refusal("restore", tmp_path / "other", *restore)
    assert "up to 3." in tidecast("restore", tmp_path / "backup", *restore).stdout
