"""The numbers that a restored or recovered book has taken over stay good."""
import os
import random
import shutil
import signal
import time
from itertools import chain
from pathlib import Path

import pytest

from harness import eventually, tidecast
from test_books import KEY, PATTERNS, fates, restore, write
from test_restore import RECOVER_ALONE, back_up, lose_voters, start_voters


def restore_with_a_kept_number(lab, tmp_path):
    lab.client().call("PUT", "old", "v")
    kept = write(lab, "kept")
    request = (*lab.client().once("job", 1), "UNCHANGED", "old", kept.text, "PUT", "order", 1)
    outcome = lab.client().call(*request)
    lab.converge(lab.client().call("PUT", "later", 1))
    back_up(lab, tmp_path / "backup")
    restore(lab, tmp_path / "backup", tmp_path / "old")
    return kept, request, outcome


def test_a_kept_write_that_is_sent_again_gets_its_outcome(start_lab, tmp_path):
    lab = start_lab(5)
    kept, request, outcome = restore_with_a_kept_number(lab, tmp_path)
    # The second is as if the cluster did not know the book that it came from.
    unknown = tuple(f"{0xdead:016x}:{int(kept)}" if word == kept.text else word for word in request)
    assert lab.client().pipeline([request, unknown]) == [outcome, outcome]


def test_a_guard_holds_while_the_primary_refuses_reads(start_lab, tmp_path):
    lab = start_lab(5, settings={"timers.staleness": "50ms", "timers.scale": 20, "timers.heartbeat": "5ms"})
    kept, request, outcome = restore_with_a_kept_number(lab, tmp_path)
    client, primary = lab.client(), lab.primary()
    standbys = [lab.node(node)["pid"] for node in range(5) if node != primary]
    client.take_tickets()
    for pid in standbys:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.15)
    client.send(*request)
    client.send("WRITE", "UNCHANGED", "old", kept.text, "PUT", "order", 2)
    time.sleep(0.02)
    for pid in standbys:
        os.kill(pid, signal.SIGCONT)
    again, fresh = client.receive(), client.receive()
    assert again == outcome and isinstance(fresh, int), (again, fresh)


def test_a_kept_claim_holds_while_writes_close_holes(start_lab, tmp_path):
    """Until such a write is committed, a read of any key that shares a stripe with it is busy."""
    lab = start_lab(5, memory="16MiB")
    book = lab.client().info()["book_id"]
    claim = f"{book}:{lab.client().call('CLAIM', 'holder')}"
    kept, _, _ = restore_with_a_kept_number(lab, tmp_path)
    holder, churner, dice = lab.client(), lab.client(), random.Random(1)
    churn = churner.claim_of("churner")
    lab.run("fault", "--from", lab.primary(), "--delay", "10ms")
    values = [bytes(size) for size in range(1100)]
    for turn in range(1, 120):
        for request in range(5 * turn - 4, 5 * turn + 1):
            least = (100, 700, 300, 500)[turn // 25 % 4]
            puts = [("PUT", f"k{dice.randrange(16000)}", values[least + each % 400]) for each in range(500)]
            churner.send("WRITE", "ONCE", "churner", request, "CLAIM", churn, *chain(*puts))
            holder.send("WRITE", "ONCE", "holder", request, "CLAIM", claim, "UNCHANGED", "old", kept.text)
        for _ in range(5):
            replies = holder.receive(), churner.receive()
            assert all(isinstance(reply, int) for reply in replies), replies


def test_an_empty_voter_sends_a_write_that_names_a_book_to_the_primary(start_lab, tmp_path):
    lab = start_lab(5)
    claim = f"{lab.client().info()['book_id']}:{lab.client().call('CLAIM', 'desk')}"
    lose_voters(lab, tmp_path / "old")
    lab.run("start", 0)
    write = ("WRITE", "ONCE", "desk", 1, "CLAIM", claim, "PUT", "k", "v")
    [reply] = eventually(lambda: lab.client(0).pipeline([write]))
    assert reply.code == "NOTPRIMARY", reply


def recover(lab, aside):
    folders = lose_voters(lab, aside)
    shutil.move(aside / "0", folders[0])
    tidecast(*RECOVER_ALONE, "--data", folders[0])
    start_voters(lab, folders)
    lab.run("wait", "all")


@pytest.mark.parametrize("way", ["from_a_checkpoint", "through_a_recovery", "up_to_a_recovery"])
def test_a_restore_names_the_book_of_its_last_write(start_lab, tmp_path, way):
    lab = start_lab(5, settings={"find.patterns": PATTERNS, "storage.checkpoint_after": "4MiB"})
    lab.converge(lab.client().call("PUT", "old", "v"))
    source = tmp_path / "backup"
    if way == "from_a_checkpoint":
        lab.client().pipeline([("PUT", "pad", os.urandom(20000)) for _ in range(500)])
        eventually((Path(lab.node(0)["data"]) / "checkpoint").exists)
        source = tmp_path / "old/0/checkpoint"
    else:
        back_up(lab, source)
        recover(lab, tmp_path / "first")
    kept = write(lab, "kept")
    for _ in range(3):
        lab.converge(lab.client().call("PUT", "later", 1))
    until = ()
    if way == "up_to_a_recovery":
        recover(lab, tmp_path / "second")
        until = ("--until", int(kept))
    restore(lab, source, tmp_path / "old", "--log", tmp_path / "old/0", *until)
    assert lab.read(5, KEY)[1] == b"kept"
    assert fates(lab, kept) == {"served"}
