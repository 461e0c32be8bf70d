"""An election that is stamped ahead neither ends nor begins a range of times."""
from datetime import datetime, timezone

import pytest

from cluster import STEADY
from harness import eventually, tidecast
from test_archive import Archiver, changes, refusal
from test_date_steps import shiftable_date


@pytest.mark.parametrize("event", ["power-cut", "handover"])
def test_until_time_keeps_every_write_stamped_before_it(start_lab, tmp_path, event):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, memory="8MiB", settings=STEADY, env=env)
    archive, server = tmp_path / "archive", ("--server", lab.address(5))

    def put(key):
        return eventually(lambda: lab.client().call("PUT", key, "v"))

    with Archiver(lab, archive) as archiver:
        lab.converge(put("before"))
        tidecast("backup", tmp_path / "old.backup", *server)
        lab.converge(put("before-2"))
        shift(2)  # Only the election sees the wrong date. No write does.
        if event == "power-cut":
            lab.run("kill", "all")
            lab.run("start", "all")
        else:
            eventually(lambda: tidecast("handover", *server, check=False).returncode == 0)
        lab.converge()
        shift(0)
        lab.converge(put("trade-1"))
        tidecast("backup", tmp_path / "new.backup", *server)
        wanted = [put(f"trade-{n}") for n in range(2, 10)][-1]
        moment = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        archiver.reach(put("wrong"))

    def keys(*options):
        return [c["key"] for line in changes(*options) for c in line.get("changes", [])]

    writes = [line for line in changes("--log", archive, "--from", 1) if line.get("changes")]
    assert [w["time"] for w in writes] == sorted(w["time"] for w in writes)
    early = [w["changes"][0]["key"] for w in writes if w["time"] <= moment]
    got, right = {}, {}
    for name in ("old", "new"):
        done = tidecast("restore", tmp_path / f"{name}.backup", "--data", tmp_path / name, "--log", archive,
                        "--until-time", moment, check=False)
        got[f"restore {name}"] = (done.returncode, (done.stdout + done.stderr).split(".")[0])
        right[f"restore {name}"] = (0, f"Kept every write up to {wanted}")
    for source in (("--log", archive), server):
        for option, expected in (("--from 1 --until-time", early), ("--from-time", ["wrong"])):
            got[source[0], option] = keys(*source, *option.split(), moment)
            right[source[0], option] = expected
    assert got == right, "\n".join(f"{k}: {got[k]}, not {right[k]}" for k in got if got[k] != right[k])


def test_an_archive_that_ends_in_an_election_proves_no_time(start_lab, tmp_path):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, memory="8MiB", settings=STEADY, env=env)
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    with Archiver(lab, archive) as archiver:
        lab.converge(before := lab.client().call("PUT", "before", "v"))
        tidecast("backup", backup, "--server", lab.address(5))
        lab.run("kill", "all")
        shift(2)
        lab.run("start", "all")
        archiver.reach(before + 1)
    shift(0)
    eventually(lambda: lab.client().call("PUT", "missed", "v"))
    until = ("--log", archive, "--until-time", datetime.now(timezone.utc).isoformat())
    assert "may lack later writes" in refusal("restore", backup, "--data", tmp_path / "new", *until)
    assert "may lack later writes" in refusal("changes", "--from", 1, *until)
