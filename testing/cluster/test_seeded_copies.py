"""Warm copies that lack a part of the live site's log."""
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import SMALL_LOG, STEADY, VOTERS
from harness import NEEDS_ROOT, comes_true, eventually, open_bug, tidecast
from test_sites import put_at_both, start_sites, warns  # noqa: F401
from test_sites_runbook import await_all, operator, primary  # noqa: F401

pytestmark = NEEDS_ROOT


@pytest.fixture
def uneven(operator, tmp_path):  # noqa: F811
    """The live site has the memory for a capacity of 32 MiB, and the warm one only for its present 8."""
    east, _ = operator.sites.values()
    common = tmp_path / "common.toml"
    small = common.read_text()
    common.write_text(small.replace("8MiB", "32MiB"))
    operator.follow("Set it up")
    east.copy_files(5, "*")
    operator.on_host(east, 5, "systemctl restart tidecast")
    await_all(east, serving=1)
    common.write_text(small)
    operator.shell("tidecast configure west.hosts --out west --memory 8MiB --settings common.toml")
    return operator


def seed(west, backup, *options):
    tidecast("restore", backup, "--warm", "--data", west.data(0), *options)
    for voter in VOTERS:
        if voter:
            tidecast("init", "--data", west.data(voter))
        west.copy_files(voter, "*")
        west.start(voter)


def seed_past_a_rise(east, west, folder):
    """Returns the last write of the seed."""
    with subprocess.Popen(east.as_operator("archive", folder / "archive", "--report-every", "50ms"),
                          stdout=subprocess.PIPE) as archiver:
        try:
            primary(east).call("PUT", "k", 1)
            east.command("backup", folder / "seed")
            eventually(lambda: east.command("capacity", "32MiB", check=False).returncode == 0)
            last = primary(east).call("PUT", "k", 2)
            eventually(lambda: json.loads(archiver.stdout.readline())["archived_seq"] >= last)
        finally:
            archiver.kill()
    primary(east).call("PUT", "k", 3)
    seed(west, folder / "seed", "--log", folder / "archive")
    return last


def test_a_seed_that_was_rolled_past_a_rise_waits_for_the_capacity(uneven, tmp_path):
    east, west = uneven.sites.values()
    last = seed_past_a_rise(east, west, tmp_path)
    eventually(lambda: west.warns("Copying waits"))
    assert west.info(0)["applied_seq"] == last


def test_so_does_one_for_a_live_site_that_has_had_a_partner(uneven, tmp_path):
    east, west = uneven.sites.values()
    east.command("backup", tmp_path / "first-seed")
    seed(west, tmp_path / "first-seed")
    eventually(lambda: east.command("site", "pair", "--strict", "no", check=False).returncode == 0)
    east.command("site", "alone", "--partner-is-never-promoted")
    for voter in VOTERS:
        uneven.on_host(west, voter, "systemctl stop tidecast")
        shutil.rmtree(west.data(voter))
        west.data(voter).with_name("table").unlink(missing_ok=True)
    seed_past_a_rise(east, west, tmp_path)
    eventually(lambda: west.warns("Copying waits"))


def test_an_unpaired_copy_learns_of_a_rise_that_no_voter_s_log_holds(start_sites):  # noqa: F811
    live, warm, link = start_sites(strict=None, settings={**STEADY, "memory_ceiling": "64MiB",
                                                          "storage.checkpoint_after": "8MiB"})
    client = live.client()
    for _ in range(200):  # So that a new voter takes a snapshot, and not the log.
        last = client.call("PUT", "filler", os.urandom(100_000))
        eventually(lambda: warm.info(0)["applied_seq"] >= last - 50)  # noqa: B023
    eventually(lambda: warm.info(0)["applied_seq"] >= last)
    link("cut")
    for number in range(6):
        config = Path(live.node(number)["config"])
        config.write_text(re.sub(r"(?m)^memory = .*", "memory = '48MiB'", config.read_text()))
        os.kill(live.node(number)["pid"], signal.SIGHUP)
    rise = ("capacity", "48MiB", "--server", live.address(0))
    eventually(lambda: tidecast(*rise, check=False).returncode == 0)
    for voter in VOTERS:
        live.run("wipe", voter)
        live.run("start", voter, "--set", "memory=48MiB")
        live.run("wait", "all")
    after = eventually(lambda: live.client().call("PUT", "k", "after"))
    link("heal")
    eventually(lambda: warns(warm, "Copying waits") or warm.info(0)["applied_seq"] >= after, 60)
    assert warm.info(0)["applied_seq"] < after


def test_a_copy_that_fell_out_of_the_log_catches_up_by_itself(start_sites):  # noqa: F811
    def is_trimmed():
        client.pipeline([("PUT", "filler", os.urandom(100_000)) for _ in range(40)])
        return all(live.info(voter)["oldest_logged_seq"] > kept + 200 for voter in VOTERS)

    live, warm, link = start_sites(settings={**STEADY, **SMALL_LOG, "storage.largest_share": 0})
    kept, client = put_at_both(live, "k"), live.client()
    link("cut")
    eventually(is_trimmed, 120)
    link("heal")
    eventually(lambda: warns(warm, "This copy cannot go on") or warm.info(0)["applied_seq"] > kept + 200)
    with open_bug("K525"):
        assert comes_true(lambda: warm.info(0)["applied_seq"] > kept + 200, 3)
