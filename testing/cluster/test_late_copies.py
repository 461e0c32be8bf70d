"""A bare ONCE request whose first copy is still on its way when its name is forgotten."""
from harness import eventually, open_bug
from resp_client import int64
from test_commands import refusal

FILL = ("WRITE", "ONCE", "job", 1, "DEFAULTINT", "position", 0, "ADD", "position", 0, 100)


def opened(lab, node):
    client = lab.client(node)
    client.call("PING")
    return client


def finish_job(lab):
    return lab.client().pipeline([FILL, ("WRITE", "FORGET", "job")])


def position(lab):
    return lab.read(lab.primary(), "position")[1]


def test_a_late_copy_is_turned_away_with_all_that_follows_it(lab):
    primary = lab.primary()
    slow = opened(lab, primary)
    finish_job(lab)
    slow.send(*FILL)
    slow.send("PUTINT", "position", 0)
    assert str(slow.receive()) == f"NOTPRIMARY {lab.address(primary)}"
    while slow.socket.recv(1000):  # It is closed, so that a pool replaces it.
        pass
    assert position(lab) == int64(100)
    lab.client().call(*FILL)  # The name's next user.
    assert position(lab) == int64(200)


def test_a_new_primary_knows_which_names_were_forgotten(lab):
    standby = (lab.primary() + 1) % 5
    slow, other = opened(lab, standby), opened(lab, standby)
    finish_job(lab)
    lab.client().call("HANDOVER", standby)
    other.call("WRITE", "ONCE", "other", 1, "PUT", "k", "v")
    assert refusal(slow, *FILL).startswith("NOTPRIMARY")
    assert position(lab) == int64(100)


def test_after_all_voters_restart_a_claim_from_before_is_in_doubt(lab):
    free_at = lab.client().call("PUT", "k", "v")
    claim = ("CLAIM", "job", 0, 77, free_at)
    lab.client().call("RELEASE", "job", lab.client().call(*claim))
    lab.run("kill", "voters")
    lab.run("start", "voters")
    eventually(lambda: lab.client().call("PUT", "k", "v"))
    code, _, verdict = refusal(lab.client(), *claim).split()[:3]
    assert (code, verdict) == ("OUTDATED", "unknown")
    lab.client().call(*FILL)


def test_a_copy_whose_connection_is_late_too_is_not_applied(lab):
    finish_job(lab)
    proxys = lab.client()
    proxys.send(*FILL)
    proxys.receive()
    with open_bug("K294"):
        assert position(lab) == int64(100)


def test_two_programs_with_one_bare_name_are_not_both_told_that_one_write_was_theirs(lab):
    programs = [opened(lab, lab.primary()) for _ in range(2)]
    for program in programs:
        program.send(*FILL)
    told = sum(isinstance(program.receive(), int) for program in programs)
    with open_bug("K295"):
        assert position(lab) == int64(100 * told)
