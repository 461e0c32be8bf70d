"""Two sites in the lab. test_sites_runbook.py has them with TLS, and the torture has them under load."""
import json
import os
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY
from harness import NEEDS_ROOT, RELAXED, Lab, eventually, tidecast
from resp_client import ReplyError
from test_archive import Archiver, changes
from test_metrics import RULES, documented, fetch, scrape

pytestmark = NEEDS_ROOT

ALONE = ("alone", "--partner-is-never-promoted")
PROMOTE = ("promote", "--other-site-is-stopped")


@pytest.fixture
def start_sites(new_lab, tmp_path):
    """Returns the live lab, the warm one, and a function that runs `lab link`."""

    def start(*options, strict="no", settings=STEADY):
        both = Lab(tmp_path / "sites")
        labs = [new_lab(both.dir / name) for name in "ab"]
        for key, value in {**RELAXED, "timers.probe": "200ms", **SMALL_BUFFER, **settings}.items():
            options += ("--set", f"{key}={value}")
        both.run("sites", "--replicas", 5, "--idle", "sleep", "--memory", "16MiB", "--owner", os.getpid(),
                 *(("--strict", strict) if strict else ()), *options)
        return *labs, lambda *words: both.run("link", *words)

    return start


def strand(live, link, kept):
    """Cuts the link until the live site's log no longer reaches back to write `kept`."""
    link("cut")
    client = live.client()

    def is_trimmed():
        client.pipeline([("PUT", "filler", os.urandom(100_000)) for _ in range(40)])
        return all(live.info(voter)["oldest_logged_seq"] > kept + 200 for voter in range(5))

    eventually(is_trimmed)
    link("heal")


def site(lab, *words, **options):
    return tidecast("site", *words, "--server", lab.address(lab.primary()), **options)


def refusal(lab, *words):
    result = site(lab, *words, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


def status(lab):
    return json.loads(tidecast("status", "--json", "--server", lab.address(lab.primary())).stdout)


def warns(lab, words):
    return any(words in warning for warning in status(lab)["warnings"])


def error_of(client, *words):
    with pytest.raises(ReplyError) as raised:
        client.call(*words)
    return str(raised.value)


def put_at_both(lab, key, value="v"):
    def attempt():
        with lab.client() as client:
            number = client.call("PUT", key, value)
            return client.call("WAITREMOTE", client.own(number), 5000) >= number and number

    return eventually(attempt)


def await_closed(lab, reason):
    for node in range(6):
        eventually(lambda: {"reason": reason, "current": 1}.items() <= lab.info(node).items())
        for read in (("READ", "k"), ("CHANGES", "@0"), ("CHANGES", "@0", "PACKED")):
            assert error_of(lab.client(node), *read).startswith(f"STALE {reason}")
        assert error_of(lab.client(node), "PUT", "k", "closed").startswith(f"NOTLIVE {reason}")


def test_the_link_between_two_sites_goes_before_their_nodes(start_sites):
    """Or on busy cores it would carry nothing in time."""
    tasks = [task for lab in start_sites()[:2]
             for task in Path(f"/proc/{lab.status()['supervisor']}/task").iterdir()]
    nice = set()
    for task in tasks:
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread of a call that has ended.
            nice.add(((task / "comm").read_text().strip(), os.getpriority(os.PRIO_PROCESS, int(task.name))))
    for thread in ("gateway", "long-wire"):
        assert {value for name, value in nice if name == thread} == {-20}


def test_pairing_asks_for_strictness_and_only_a_partner_is_promoted(start_sites, tmp_path):
    live, warm, _ = start_sites(strict=None)
    number = live.client().call("PUT", "k", "v")
    assert warm.converge(number) == live.converge(number)
    await_closed(warm, "warm")
    assert fetch(warm, 5, "/ready") == (503, "refusing: warm\n")
    for read in ("EXPORT k", "LIST k 0", "READINT k 0", "READRANGE k 0 1", "READAFTER 1 k",
                 "READRANGEAFTER 1", "ONCENAMES"):
        assert error_of(warm.client(5), *read.split()).startswith("STALE warm")
    for question in ("LASTONCE desk", "RECEIPT desk 1", "CLAIM desk", f"WAITREMOTE {number} 0"):
        assert error_of(warm.client(), *question.split()).startswith("NOTLIVE warm")
    assert "STALE warm" in tidecast("backup", tmp_path / "b", "--server", warm.address(0), check=False).stderr
    assert error_of(live.client(), "WAITREMOTE", number, 10_000).startswith("ALONE")
    assert "not the partner" in refusal(warm, *PROMOTE)
    assert "no partner" in refusal(live, "switch")
    assert "--strict yes" in refusal(live, "pair")
    assert "this site is warm" in refusal(warm, "pair", "--strict", "no")

    for _ in range(2):
        assert status(warm)["cluster_id"] in site(live, "pair", "--strict", "no").stdout
    assert "already" in refusal(live, "pair", "--strict", "yes")
    assert "--other-site-is-stopped" in refusal(warm, "promote")
    assert site(warm, "promote", "--other-site-is-stopped=false", check=False).returncode != 0
    assert "nothing was changed" in refusal(live, "alone")
    assert error_of(live.client(), "SITE", "ALONE").startswith("ERR SITE takes")
    for lab in (live, warm):
        eventually(lambda: not status(lab)["warnings"])
    assert [status(lab)["site"]["role"] for lab in (live, warm)] == ["paired", "warm"]
    eventually(lambda: tidecast("status", "--can-stop", 1, "--server", warm.address(0),
                                check=False).returncode == 0)


def test_a_write_is_confirmed_only_once_it_has_crossed(start_sites):
    live, warm, link = start_sites("--round-trip", "100ms")
    client = live.client()
    began = time.monotonic()
    number, confirmed = client.pipeline([("PUT", "k", "v"), ("WAITREMOTE", 0, 25_000)])
    assert confirmed == number and time.monotonic() - began >= 0.1
    assert error_of(live.client(5), "WAITREMOTE", number, 0) == f"NOTPRIMARY {live.address(live.primary())}"

    link("cut")
    last = client.pipeline([("PUT", "k", each) for each in range(7)])[-1]
    assert error_of(client, "WAITREMOTE", number + 1, 1200).startswith(f"BEHIND {number} ")
    assert client.call("WAITREMOTE", number, 0) == number
    shown = status(live)["site"]
    assert shown["lacking_writes"] == 7 and shown["lag_ms"] >= 1000
    assert warns(live, "not heard") and "lacks 7 writes" in site(live, "status").stdout
    samples = scrape(live, live.primary())
    assert samples["tidecast_site_lacking_writes"] == 7 and samples["tidecast_site_lag_seconds"] >= 1
    assert set(re.findall(r"tidecast_site_\w+", RULES)) <= samples.keys()
    assert {name for name in live.info(live.primary()) if name.startswith("site_")} == documented("Two sites")
    eventually(lambda: warns(live, "reaches no voter of the other site"))

    link("heal")
    assert client.call("WAITREMOTE", last, 25_000) == last
    assert warm.converge(last) == live.converge(last)


def test_a_strict_site_closes_behind_a_cut_link_until_it_goes_on_alone(start_sites):
    live, _, link = start_sites(strict="yes")
    link("cut")
    await_closed(live, "no_lease")
    assert warns(live, "serves nothing until it hears") and not warns(live, "site alone")
    link("heal")
    put_at_both(live, "k")
    link("cut")
    await_closed(live, "no_lease")
    site(live, *ALONE)
    assert live.read(5, "k")[1] == b"v"
    link("heal")
    site(live, "pair", "--strict", "no")
    put_at_both(live, "k")


def test_a_site_that_runs_on_after_a_false_statement_confirms_nothing_and_yields(start_sites):
    old, new, link = start_sites()
    kept = put_at_both(old, "k", "kept")
    link("cut")
    assert f"kept is {kept}." in site(new, *PROMOTE).stdout
    client = old.client()
    lost = client.call("PUT", "k", "lost")
    client.send("WAITREMOTE", lost, 25_000)
    link("heal")
    assert str(client.receive()) == "NOTLIVE yielded"
    await_closed(old, "yielded")
    assert error_of(new.client(), "WAITREMOTE", lost, 0).startswith("DISCARDED")
    assert new.read(5, "k")[1] == b"kept"
    assert "never serves again" in refusal(old, *ALONE)
    assert re.search("only a site that has yielded.*--survivor.*--kept", refusal(new, "lost"))

    folder = old.node(old.primary())["data"]
    old.run("power", "off")
    assert "lost" in tidecast("changes", "--log", folder, "--uncommitted", "--from", kept + 1).stdout
    link("cut")
    old.run("power", "on")
    await_closed(old, "yielded")
    lines = map(json.loads, site(old, "lost", "--json").stdout.splitlines())
    assert [line["seq"] for line in lines if line.get("changes")] == [lost]


def test_a_yielded_site_that_loses_its_primary_still_gives_no_lost_write(start_sites):
    old, new, link = start_sites()
    put_at_both(old, "k", "kept")
    cursor = eventually(lambda: old.client().call("CHANGES", "NOW"))[0]
    link("cut")
    site(new, *PROMOTE)
    old.converge(old.client().call("PUT", "k", "lost"))
    link("heal")
    await_closed(old, "yielded")

    primary = old.primary()
    left, restarted, *others = ((primary + step) % 5 for step in range(1, 6))
    old.run("kill", ",".join(map(str, [restarted, *others])))
    old.run("start", restarted)
    for node in (restarted, left, 5):
        eventually(lambda: old.info(node)["reason"] == "no_primary")
        assert error_of(old.client(node), "CHANGES", cursor).startswith("STALE")


def test_a_copy_that_outlasts_the_log_says_so_and_can_still_be_promoted(start_sites):
    live, warm, link = start_sites(settings={**STEADY, **SMALL_LOG})
    kept = put_at_both(live, "k")
    strand(live, link, kept)
    eventually(lambda: warns(warm, "This copy cannot go on"))
    assert warns(warm, f"this copy ends at {kept}")
    eventually(lambda: warns(live, "copy cannot go on"))  # It learns that on a connection of its own.
    assert "stays live" in refusal(live, "switch")
    live.run("power", "off")
    assert f"kept is {kept}." in site(warm, *PROMOTE).stdout
    assert warm.read(5, "k", "filler")[1:] == [b"v", None]


def test_either_site_is_rebuilt_only_once_the_other_is_said_to_be_stopped(start_sites, tmp_path):
    live, warm, _ = start_sites(strict=None)
    early, late = tmp_path / "early.backup", tmp_path / "late.backup"

    def back_up(file):
        eventually(lambda: tidecast("backup", file, "--server", live.address(5), check=False).returncode == 0)

    def rebuild(advice, *command):
        result = tidecast(*command, check=False)
        assert result.returncode == 1 and advice in result.stderr, result.stdout
        assert f"Kept every write up to {number}." in tidecast(*command, "--other-site-is-stopped").stdout

    warm.converge(live.client().call("PUT", "k", "early"))
    back_up(early)
    site(live, "pair", "--strict", "no")
    number = put_at_both(live, "k")
    live.converge(number)
    back_up(late)
    voters = [lab.primary() for lab in (warm, live)]
    for lab in (warm, live):
        lab.run("kill", "all")
    rebuild("promote it instead", "restore", late, "--data", tmp_path / "restored")
    rebuild("promote it instead", "restore", early, "--data", tmp_path / "rolled", "--log",
            live.node(voters[1])["data"])
    tidecast("restore", late, "--data", tmp_path / "seeded", "--warm")
    for lab, voter, advice in zip((warm, live), voters, ("seed this site again", "promote it instead")):
        rebuild(advice, "recover", "--accept-loss", "--data", lab.node(voter)["data"], "--node", voter,
                "--replicas", 5, "--lost", ",".join(str(node) for node in range(6) if node != voter))


def test_a_restore_calls_no_promoted_sites_checkpoint_warm(start_sites, tmp_path):
    _, promoted, _ = start_sites()
    site(promoted, *PROMOTE)
    promoted.converge(eventually(lambda: promoted.client().call("PUT", "k", "v")))
    folder = Path(promoted.node(0)["data"])  # Its checkpoint is the seed, which is whole without a log.
    promoted.run("stop", "all")
    for log, complaint in [((), "does not show which"), (("--log", folder), "If there is none, state that")]:
        result = tidecast("restore", folder / "checkpoint", *log, "--data", tmp_path / f"new{len(log)}",
                          env={}, check=False)
        assert result.returncode == 1 and complaint in result.stderr, result.stderr


def test_a_backup_from_before_the_pairing_needs_a_statement_too(start_sites, tmp_path, monkeypatch):
    monkeypatch.delenv("TIDECAST_NO_OTHER_SITE")
    live, _, _ = start_sites(strict=None)
    early = tmp_path / "early.backup"
    live.converge(live.client().call("PUT", "k", "early"))
    eventually(lambda: tidecast("backup", early, "--server", live.address(5), check=False).returncode == 0)
    site(live, "pair", "--strict", "yes")
    put_at_both(live, "k")
    live.run("kill", "all")
    refused = tidecast("restore", early, "--data", tmp_path / "restored", check=False)
    assert refused.returncode == 1 and "later paired" in refused.stderr
    tidecast("restore", early, "--data", tmp_path / "restored", "--other-site-is-stopped")


def test_an_archiver_that_is_given_both_sites_stores_the_records_of_one(start_sites, tmp_path):
    live, warm, link = start_sites()
    number = put_at_both(live, "k")
    with Archiver(live, tmp_path / "archive", server=live.primary(),
                  others=[warm.address(voter) for voter in range(5)]) as archiver:
        archiver.reach(number)
        link("cut")
        archiver.reach(live.client().call("PUT", "k", "later"))
    assert (changes("--log", tmp_path / "archive", "--from", 1)
            == changes("--server", live.address(0), "--from", 1))


def test_a_replica_serves_by_no_proof_that_it_got_while_its_site_was_closed(start_sites):
    live, warm, _ = start_sites(settings={**STEADY, "timers.staleness": "20s", "timers.heartbeat": "50ms"})
    warm.converge(put_at_both(live, "k", "old"))
    await_closed(warm, "warm")

    # It wakes to frames of the closed site and of the open one, and lacks the write between them.
    warm.run("pause", 5)
    time.sleep(0.3)  # Some heartbeats.
    warm.run("fault", "--to", 5, "--drop", 1)
    put_at_both(live, "k", "new")
    site(live, "switch")
    warm.run("fault", "--to", 5, "--drop", 0)
    warm.run("fault", "--from", 5, "--drop", 1)
    time.sleep(0.3)
    warm.run("resume", 5)
    eventually(lambda: not warm.info(5)["site_closed"])
    with suppress(ReplyError):
        assert warm.client(5).call("READ", "k")[1] == b"new"
    warm.run("heal")
    assert warm.read(5, "k")[1] == b"new"


def torture(lab, rounds, *names):
    return tidecast("lab", "torture", "--dir", lab.dir.parent, "--writes", 2000, "--recovery", "60s",
                    "--rounds", rounds, "--only", *names, timeout=600).stdout


@pytest.mark.parametrize("strict", ["no", "yes"])
def test_the_promises_hold_through_switches_fail_overs_and_bad_links(start_sites, strict):
    live, _, _ = start_sites(strict=strict, settings={})
    names = ["switch", "broken-switch", "bad-link", "site-fail-overs"]
    names += ["cut-and-promote"] * (strict == "yes")
    assert "Every promise of two sites held" in torture(live, len(names), *names)


@pytest.mark.parametrize("name, rounds", [("power-cut", 3), ("site-loss", 2)])
def test_the_promises_hold_when_either_site_or_both_lose_what_was_not_synced(start_sites, name, rounds):
    live, _, _ = start_sites("--memory-disks", "128MiB", "--power-cuts",
                             settings={"storage.checkpoint_after": "8MiB", "storage.retain_log": "32MiB"})
    unsynced = Path(live.node(0)["data"]).with_name("unsynced")
    live.run("kill", "all")
    unsynced.write_text("lost")
    live.run("power", "off")
    assert not unsynced.exists()
    live.run("power", "on")
    put_at_both(live, "k")
    assert "Every promise of two sites held" in torture(live, rounds, name)


@pytest.mark.parametrize("copies_are_cold", [True, False], ids=["copied-together", "copied-in-turn"])
def test_a_site_that_was_rolled_back_stays_closed_and_its_partner_keeps_the_confirmed_writes(
        start_sites, tmp_path, copies_are_cold):
    live, warm, _ = start_sites()
    live.client().call("PUT", "limit", 1000)
    live.run("stop", 5)
    for voters in [range(5)] if copies_are_cold else [[voter] for voter in range(5)]:
        live.run("stop", ",".join(map(str, voters)))
        for voter in voters:
            shutil.copytree(live.node(voter)["data"], tmp_path / f"copy-{voter}")
        live.run("start", ",".join(map(str, voters)))
        live.run("wait", "voters")
    number = eventually(lambda: live.client().call("PUT", "limit", 0))
    eventually(lambda: live.client().call("WAITREMOTE", number, 1000))
    live.run("kill", "voters")
    for voter in range(5):
        shutil.rmtree(live.node(voter)["data"])
        shutil.move(tmp_path / f"copy-{voter}", live.node(voter)["data"])
    for _ in range(2):
        live.run("start", "voters")
        eventually(lambda: any(live.info(each).get("site_copy_ahead_seq", 0) >= number for each in range(5)))
        assert live.info(live.primary())["site_closed"] == "held"
        assert "was rolled back" in tidecast("status", "--server", live.address(0), check=False).stdout
        assert "was rolled back" in refusal(live, *ALONE)
        live.run("kill", "voters")
    site(warm, *PROMOTE)
    assert eventually(lambda: warm.client().call("READAFTER", number, "limit"))[1] == b"0"


@NEEDS_ROOT
def test_a_site_that_was_rolled_back_with_its_replica_serves_again_from_its_real_folders(start_sites):
    live, _, _ = start_sites()
    folders = [live.node(voter)["data"] for voter in range(5)]
    table = Path(live.node(5)["table"])
    witness = Path(f"{table}.cluster.witness")

    def forget_witness():
        witness.unlink(missing_ok=True)
        table.unlink(missing_ok=True)

    live.client().call("PUT", "limit", 1000)
    live.run("stop", "all")
    for folder in folders:
        shutil.copytree(folder, f"{folder}.old")
    live.run("start", "all")
    number = eventually(lambda: live.client().call("PUT", "limit", 0))
    eventually(lambda: live.client().call("WAITREMOTE", number, 1000))
    live.run("kill", "all")
    for folder in folders:
        shutil.move(folder, f"{folder}.real")
        shutil.move(f"{folder}.old", folder)
    forget_witness()
    live.run("start", "all")
    eventually(lambda: any(live.info(each).get("site_copy_ahead_seq", 0) >= number for each in range(5)))
    eventually(lambda: live.info(5)["site_closed"] == "held" and witness.exists())

    live.run("stop", "all")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(f"{folder}.real", folder)
    forget_witness()
    live.run("start", "all")
    assert [live.read(node, "limit", after=number)[1] for node in range(6)] == [b"0"] * 6
