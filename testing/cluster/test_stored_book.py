"""A restored book with a claim, receipts and integers, as write_restored_files.py left it with 0.8.0."""
import json
import shutil
from pathlib import Path

import pytest

from callers import Client
from harness import eventually, tidecast
from resp_client import ReplyError, int64
from test_restore import assert_discarded, lose_voters, start_voters
from write_restored_files import LIMIT, trade


@pytest.fixture
def expected(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data/restored-by-0.8.tar.xz", tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


def start_from(lab, stored):
    folders = lose_voters(lab, stored.with_name("old"))
    for voter, folder in enumerate(folders):
        tidecast("inspect", stored / str(voter))
        shutil.move(stored / str(voter), folder)
    start_voters(lab, folders)


def assert_book_holds(lab, requests):
    values = lab.read(5, "limit:7", "floor:7", "exposure:7", "state:7", after=lab.converge()[0])[1:]
    assert values == [int64(LIMIT), int64(-5), int64(10 * requests), b"open"]


@pytest.mark.parametrize("end", ["stopped", "killed"])
def test_its_five_folders_keep_every_write_with_its_claim_and_receipt(lab, tmp_path, expected, end):
    start_from(lab, tmp_path / end)
    client = lab.client()
    requests = eventually(lambda: client.call("LASTONCE", "desk"))
    assert requests - expected["requests"][end] in ([0] if end == "stopped" else [0, 1])
    assert client.claim_of("desk") == expected["claim"]
    assert trade(client, expected["claim"], 3) == expected["last"]
    with pytest.raises(ReplyError):
        client.call("WRITE", "ONCE", "desk", 3, "CLAIM", expected["claim"], "PUT", "state:7", "other")
    assert_book_holds(lab, requests)
    assert_discarded(lab, expected["lost"])


def test_its_writer_goes_on_unchanged_once_its_layouts_are_adopted(lab, tmp_path, expected):
    start_from(lab, tmp_path / "stopped")
    client, claim = lab.client(), expected["claim"]
    assert eventually(lambda: client.call("LASTONCE", "desk")) == 3
    with pytest.raises(ReplyError, match="no layout"):
        trade(client, claim, 4)
    with pytest.raises(ReplyError, match="does not fit"):
        client.declare("ADOPT state:? INT")
    client.declare("ADOPT limit:? INT", "ADOPT exposure:? INT", "ADOPT floor:? INT")
    assert trade(client, claim, 3) == expected["last"] < trade(client, claim, 4)
    assert_book_holds(lab, 4)
    client.call("WRITE", "ONCE", "desk", 5, "CLAIM", claim, "PUTINT", "limit:7", 49)
    with pytest.raises(ReplyError, match="GUARD 2 limit"):
        trade(client, claim, 6)


def test_its_mirror_and_cursor_go_on_with_the_next_write(lab, tmp_path, expected):
    start_from(lab, tmp_path / "stopped")
    client = Client([lab.address(5)], timeout=60)
    with client.follow(["exposure:", "limit:"], tmp_path / "mirror", expected["cursor"]) as feed:
        assert dict(feed.contents()) == {b"exposure:7": int64(20), b"limit:7": int64(LIMIT)}
        write = feed.next(60)
    assert write.sequence == expected["last"]
    assert [(change.before, change.after) for change in write.changes] == [(int64(20), int64(30))]


@pytest.mark.parametrize("log", ["archive", "stopped/0"])
def test_its_backup_is_rolled_forward(lab, tmp_path, expected, log):
    folders = lose_voters(lab, tmp_path / "old")
    restored = tidecast("restore", tmp_path / "backup", "--data", folders[0], "--log", tmp_path / log)
    assert f"{expected['last']}." in restored.stdout
    start_voters(lab, folders)
    assert eventually(lambda: lab.client().call("LASTONCE", "desk")) == 3
    assert_book_holds(lab, 3)
