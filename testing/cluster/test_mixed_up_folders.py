"""One voter's folder never counts as another's."""
import json
import shutil

import pytest

from harness import NEEDS_ROOT, eventually, tidecast
from operating import BRISK
from test_recover import deposit_on, recover
from test_sites import put_at_both, start_sites  # noqa: F401


@NEEDS_ROOT
def test_site_lost_needs_three_different_voters(start_sites, tmp_path):  # noqa: F811
    old, _, link = start_sites()
    kept = put_at_both(old, "k")
    voters = [(old.primary() + step) % 5 for step in range(1, 4)]
    folders = [old.node(voter)["data"] for voter in voters]
    link("cut")
    lost = [old.client().call("PUT", "first", 1)]
    old.converge(lost[0])
    for voter in voters[:2]:
        old.run("stop", voter)
    lost += [old.client().call("PUT", "later", n) for n in range(9)]
    old.run("kill", "all")

    def list_lost(**options):
        survivors = (f"--survivor={voter}={folder}" for voter, folder in zip(voters, folders))
        return tidecast("site", "lost", "--json", "--kept", kept, *survivors, **options)

    lines = map(json.loads, list_lost().stdout.splitlines())
    assert [line["seq"] for line in lines if line["changes"]] == lost
    folders[2] = shutil.copytree(folders[1], tmp_path / "fetched-again")
    done = list_lost(check=False)
    assert done.returncode == 1 and f"not voter {voters[2]}'s own folder" in done.stderr


@pytest.mark.parametrize("way", ["heard", "started-once", "recovered"])
def test_recover_takes_no_other_voters_folder(start_lab, tmp_path, way):
    lab = start_lab(4, settings=BRISK)
    deposit_on(lab, 2, [500])
    deposit_on(lab, 4, [1000])
    lab.run("stop", "2,4")
    deposit_on(lab, 3, [0])
    lab.run("kill", "all")
    wrong, place = lab.node(2)["data"], lab.node(3)["data"]
    account = ("--survivor", f"3={wrong}")
    if way == "recovered":
        assert recover(lab, 2, "--lost", "0,1,3,4").returncode == 0
    else:  # Voter 2's disk is mounted on the host that has voter 3's settings.
        shutil.move(place, tmp_path / "real")
        shutil.move(wrong, place)
        lab.run("start", 3)
        eventually(lambda: lab.info(3)["newest_logged_seq"] > 0)
        account = ("--server", lab.address(3))
        if way == "started-once":
            lab.run("stop", 3)
            account = ("--survivor", f"3={place}")
    done = recover(lab, 4, "--lost", "0-2", *account)
    assert done.returncode == 1 and "do not show what they held" in done.stderr, done
