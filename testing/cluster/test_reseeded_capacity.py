"""A warm site that is seeded anew for a live site that has had a partner."""
import json
import shutil
import subprocess

from cluster import VOTERS
from harness import eventually, tidecast
from test_sites_runbook import await_all, operator, primary  # noqa: F401


def test_a_seed_that_was_rolled_past_a_rise_waits(operator, tmp_path):  # noqa: F811
    east, west = operator.sites.values()
    common = tmp_path / "common.toml"
    small = common.read_text()
    common.write_text(small.replace("8MiB", "32MiB"))
    operator.follow("Set it up")
    east.copy_files(5, "*")
    operator.on_host(east, 5, "systemctl restart tidecast")
    await_all(east, serving=1)
    common.write_text(small)
    operator.shell("tidecast configure west.hosts --out west --memory 8MiB --settings common.toml")

    def seed(*options):
        tidecast("restore", tmp_path / "seed", "--warm", "--data", west.data(0), *options)
        for voter in VOTERS:
            if voter:
                tidecast("init", "--data", west.data(voter))
            west.copy_files(voter, "*")
            west.start(voter)

    # It is paired once, and then follows "Replace the warm site".
    east.command("backup", tmp_path / "seed")
    seed()
    eventually(lambda: east.command("site", "pair", "--strict", "no", check=False).returncode == 0)
    east.command("site", "alone", "--partner-is-never-promoted")
    for voter in VOTERS:
        operator.on_host(west, voter, "systemctl stop tidecast")
        shutil.rmtree(west.data(voter))
        west.data(voter).with_name("table").unlink(missing_ok=True)

    with subprocess.Popen(east.as_operator("archive", tmp_path / "archive", "--report-every", "50ms"),
                          stdout=subprocess.PIPE) as archiver:
        try:
            primary(east).call("PUT", "k", 1)
            east.command("backup", tmp_path / "seed", "--force")
            eventually(lambda: east.command("capacity", "32MiB", check=False).returncode == 0)
            last = primary(east).call("PUT", "k", 2)
            eventually(lambda: json.loads(archiver.stdout.readline())["archived_seq"] >= last)
        finally:
            archiver.kill()
    primary(east).call("PUT", "k", 3)
    seed("--log", tmp_path / "archive")
    eventually(lambda: west.warns("Copying waits"))
