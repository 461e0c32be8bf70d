"""Requests whose first copy is still on its way when their name is forgotten, or passes to another."""
import pytest

from harness import eventually
from resp_client import int64
from test_commands import refusal

FILL = ("DEFAULTINT", "position", 0, "ADD", "position", 0, 100)


@pytest.fixture
def lab(lab):
    lab.client().declare("position INT")
    return lab


def position(lab):
    return lab.read(lab.primary(), "position")[1]


def test_after_all_voters_restart_a_claim_from_before_is_in_doubt(lab):
    free_at = lab.client().call("PUT", "k", "v")
    claim = ("CLAIM", "job", 0, 77, free_at)
    lab.client().call("RELEASE", "job", lab.client().call(*claim))
    lab.run("kill", "voters")
    lab.run("start", "voters")
    eventually(lambda: lab.client().call("PUT", "k", "v"))
    code, _, verdict = refusal(lab.client(), *claim).split()[:3]
    assert (code, verdict) == ("OUTDATED", "unknown")


def test_a_write_with_no_claim_is_refused_with_the_remedy(lab):
    for no_claim in ((), ("CLAIM", 0)):
        assert "send CLAIM client" in refusal(lab.client(), "WRITE", "ONCE", "job", 1, *no_claim, *FILL)
    assert position(lab) is None


def test_a_copy_whose_connection_is_late_too_is_not_applied(lab):
    client = lab.client()
    fill = (*client.once("job", 1), *FILL)
    client.pipeline([fill, ("WRITE", "FORGET", "job")])
    assert refusal(lab.client(), *fill).startswith("FENCED 0 unknown")
    next_users = client.once("job", 1)
    assert refusal(lab.client(), *fill).startswith("FENCED")
    assert position(lab) == int64(100)
    client.call(*next_users, *FILL)
    assert position(lab) == int64(200)


def test_two_programs_with_one_name_are_not_both_told_that_one_write_was_theirs(lab):
    first, second = [("WRITE", "ONCE", "job", 1, "CLAIM", lab.client().call("CLAIM", "job"), *FILL)
                     for _ in range(2)]
    lab.client().call(*second)
    assert refusal(lab.client(), *first).split()[::2][:2] == ["FENCED", "unapplied"]
    assert position(lab) == int64(100)


def test_the_forgets_of_a_pool_turn_none_of_its_connections_away(lab):
    pool = [lab.client(), lab.client()]
    for client in pool * 3:
        client.call(*client.once("job", 1), *FILL)
        client.call("WRITE", "FORGET", "job")
    assert position(lab) == int64(600)


def test_a_new_primary_fences_a_late_copy(lab):
    standby = (lab.primary() + 1) % 5
    slow, client = lab.client(standby), lab.client()
    fill = (*client.once("job", 1), *FILL)
    client.pipeline([fill, ("WRITE", "FORGET", "job")])
    client.call("HANDOVER", standby)
    assert refusal(slow, *fill).startswith("FENCED 0 unknown")
    assert position(lab) == int64(100)
