"""After a promotion, the old site's log does not pass for the whole record."""
import json
import subprocess
from datetime import datetime, timezone

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from test_archive import Archiver, changes, refusal
from test_sites import PROMOTE, await_closed, put_at_both, site, start_sites  # noqa: F401

pytestmark = NEEDS_ROOT


@pytest.mark.parametrize("role", ["held", "yielded"])
def test_a_list_is_whole_or_refused(start_sites, role):  # noqa: F811
    old, new, link = start_sites(strict="yes")
    put_at_both(old, "before")
    old.run("kill", "all")
    site(new, *PROMOTE)
    eventually(lambda: new.client().call("PUT", "trade", 1))
    until = ("--until-time", datetime.now(timezone.utc).isoformat())
    if role == "held":
        link("cut")
    old.run("start", "all")
    await_closed(old, role)
    assert "trade" in tidecast("changes", "--from", 1, *until, "--server", new.address(5)).stdout
    for options in (until, ()):
        said = refusal("changes", "--from", 1, *options, "--server", old.address(5))
        assert "has yielded" in said or "site is closed" in said


def test_followers_fail_once_their_site_has_yielded(start_sites, tmp_path):  # noqa: F811
    old, new, link = start_sites()
    kept = put_at_both(old, "before")
    record, archive = tmp_path / "record", tmp_path / "archive"
    follow = [TIDECAST, "changes", "--from=1", "--follow", "--server", f"{old.address(5)},{new.address(5)}"]
    with (record.open("w") as file, subprocess.Popen(follow, stdout=file, stderr=file) as follower,
          Archiver(old, archive) as archiver):
        try:
            eventually(lambda: "before" in record.read_text())
            archiver.reach(kept)
            link("cut")
            site(new, *PROMOTE)
            eventually(lambda: new.client().call("PUT", "trade", 1))
            moment = datetime.now(timezone.utc).isoformat()
            lost = old.client().call("PUT", "lost", 1)
            link("heal")
            await_closed(old, "yielded")
            assert follower.wait(45) == archiver.process.wait(45) == 1
        finally:
            follower.kill()
    assert "has yielded" in record.read_text()
    assert changes("--log", archive, "--from", 1)[-1]["seq"] == lost
    at_old_site = ("--from", 1, "--server", old.address(5))
    assert "has yielded" in refusal("changes", *at_old_site, "--until-time", moment)
    assert changes(*at_old_site, "--until", kept)[-1]["seq"] == kept
    for labs in ((old, new), (new, old)):
        listed = tidecast("site", "lost", "--json", "--server", ",".join(lab.address(5) for lab in labs))
        assert json.loads(listed.stdout.splitlines()[-1])["seq"] == lost
