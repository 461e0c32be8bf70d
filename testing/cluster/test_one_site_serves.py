"""Only a false statement lets two sites serve, and a command vouches only for what it has checked."""
import json
import time

import pytest

from cluster import SMALL_LOG, STEADY
from harness import NEEDS_ROOT, eventually, tidecast
from test_sites import ALONE, PROMOTE, await_closed, error_of, put_at_both, refusal, site, strand, warns
from test_sites import start_sites  # noqa: F401

pytestmark = NEEDS_ROOT


@pytest.fixture
def sites(start_sites):  # noqa: F811
    return start_sites


def restart(lab, nodes, *settings):
    lab.run("stop", nodes)
    lab.run("start", nodes, *(word for setting in settings for word in ("--set", setting)))


@pytest.mark.parametrize("ending", [ALONE, PROMOTE], ids=["dropped", "broken-switch"])
def test_a_strict_copy_that_was_stopped_is_not_promoted_without_a_statement(sites, ending):
    first, second, link = sites(strict="yes")
    put_at_both(first, "limit", 1000)
    operator = first.client()
    link("cut")
    if ending == PROMOTE:
        operator.call("SITE", "SWITCH")
    second.run("kill", "voters")
    site(first, *ending)
    eventually(lambda: first.client().call("PUT", "limit", 0))
    second.run("start", "voters")
    await_closed(second, "warm")
    assert "--other-site-is-stopped" in refusal(second, "promote")


def test_a_strict_sites_replica_serves_nothing_after_a_promotion_whatever_its_bound(sites):
    old, new, _ = sites(strict="yes")
    restart(old, 5, "timers.staleness=1h")
    old.converge(put_at_both(old, "limit", "old"))
    assert old.read(5, "limit")[1] == b"old"
    old.run("kill", "voters")
    site(new, "promote")
    assert error_of(old.client(5), "READ", "limit").startswith("STALE")


def test_a_bound_that_outlasts_a_promotion_allows_no_strict_pairing(sites):
    live, _, _ = sites(strict=None, settings={**STEADY, "timers.staleness": "10s"})
    assert "timers.staleness of 1500 ms" in refusal(live, "pair", "--strict", "yes")


def test_a_strict_pairing_shortens_the_proofs_from_before_it(sites):
    old, new, _ = sites(strict=None)
    restart(old, 5, "timers.staleness=1h")
    old.read(5, "limit")
    site(old, "pair", "--strict", "yes")
    old.converge(put_at_both(old, "limit"))
    old.converge(put_at_both(old, "later"))
    old.run("kill", "voters")
    site(new, "promote")
    assert error_of(old.client(5), "READ", "limit").startswith("STALE")


def test_a_strict_site_whose_heartbeat_is_raised_renews_its_proofs_in_time(sites):
    def serves_for_a_heartbeat():
        with live.client(5) as client:
            for _ in range(100):
                time.sleep(0.01)
                client.call("READ", "k")
        return True

    live, _, _ = sites(strict="yes")
    restart(live, "all", "timers.staleness=5s", "timers.heartbeat=1s", "timers.election=4s")
    eventually(lambda: live.info(5) and live.info(5)["serving"])
    eventually(serves_for_a_heartbeat, 20)


@pytest.mark.parametrize("strict", ["yes", "no"])
def test_a_replica_that_has_lost_its_voters_gives_no_write_that_a_promotion_lost(sites, strict):
    old, new, link = sites(strict=strict)
    old.converge(put_at_both(old, "k", "kept"))
    writer, consumer = old.client(), old.client(5)
    cursor = eventually(lambda: consumer.call("CHANGES", "NOW"))[0]
    link("cut")
    writer.call("PUT", "k", "lost")
    eventually(lambda: consumer.call("CHANGES", cursor)[2])
    old.run("kill", "voters")
    site(new, *PROMOTE)
    assert error_of(consumer, "CHANGES", cursor).startswith("STALE")


def test_the_partners_answers_do_not_wait_for_its_heartbeats(sites):
    settings = {"timers.heartbeat": "1s", "timers.staleness": "20s", "timers.election": "4s"}
    live, _, _ = sites(settings=settings)
    for _ in range(5):
        put_at_both(live, "k")
    site(live, "switch")


def test_pairing_does_not_vouch_for_a_partner_that_is_gone(sites):
    live, warm, _ = sites()
    put_at_both(live, "k")
    warm.run("seed")
    eventually(lambda: warns(live, "answers in place of the partner"))
    assert "does not answer" in refusal(live, "pair", "--strict", "no")
    site(live, *ALONE)
    assert "can now be promoted" in site(live, "pair", "--strict", "no").stdout


def test_a_stranded_copy_is_not_paired_with_nor_promoted_once_it_is_dropped(sites):
    live, warm, link = sites(settings={**STEADY, **SMALL_LOG})
    kept = put_at_both(live, "k")
    strand(live, link, kept)
    eventually(lambda: warns(live, "copy cannot go on"))
    assert "cannot catch up" in refusal(live, "pair", "--strict", "no")
    site(live, *ALONE)
    assert "stranded" in refusal(live, "pair", "--strict", "no")
    lacking = live.info(live.primary())["newest_logged_seq"] - kept
    eventually(lambda: warm.info(warm.primary())["site_lacking_writes"] == lacking)
    assert "not the partner" in refusal(warm, *PROMOTE)


def test_the_lost_writes_are_listed_only_from_enough_folders(sites):
    old, _, link = sites()
    kept = put_at_both(old, "k")
    early, *others = ((old.primary() + step) % 5 for step in range(1, 4))
    folders = {voter: old.node(voter)["data"] for voter in (early, *others)}
    link("cut")
    lost = [old.client().call("PUT", "first", 1)]
    old.converge(lost[0])
    old.run("stop", early)
    lost.append(old.client().call("PUT", "second", 1))
    old.run("kill", "all")

    def list_from(*voters):
        named = (f"--survivor={voter}={folders[voter]}" for voter in voters)
        return tidecast("site", "lost", "--json", "--kept", kept, *named, check=False)

    few = list_from(early, others[0])
    assert (few.returncode, few.stdout) == (1, "") and "three voters" in few.stderr
    enough = list_from(early, *others)
    assert enough.returncode == 0 and "warning" not in enough.stderr
    lines = map(json.loads, enough.stdout.splitlines())
    assert [line["seq"] for line in lines if line.get("changes")] == lost
    alone = tidecast("changes", "--log", folders[early], "--uncommitted", "--from", 1)
    assert "other voters may hold later" in alone.stderr
