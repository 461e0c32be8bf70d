"""Whose data a restored or recovered folder holds, and of which book its numbers are."""
import shutil

from harness import TIDECAST, tidecast
from operating import BRISK
from test_archive import Archiver, stop_once_committed
from test_restore import lose_voters, start_voters
from test_sites import put_at_both, site, start_sites  # noqa: F401

WITHOUT_ROOM = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1024; exec "$@"', "sh", TIDECAST]


def test_inspect_does_not_prefer_the_folder_that_lacks_writes(start_sites, tmp_path):  # noqa: F811
    live, warm, link = start_sites(strict=None)
    seed, archive = tmp_path / "seed.backup", tmp_path / "archive"
    tidecast("backup", seed, "--server", live.address(5))  # The same state as the lab's seed.
    site(live, "pair", "--strict", "no")
    with Archiver(live, archive) as archiver:
        warm.converge(put_at_both(live, "copied"))
        standby = (live.primary() + 1) % 5
        stop_once_committed(live, standby)
        link("cut")
        archiver.reach([live.client().call("PUT", "trade", n) for n in range(10)][-1])
    live.run("kill", "all")
    warm.run("stop", "all")
    said = {}
    for name, log in (("control", live.node(standby)["data"]), ("warm", warm.node(0)["data"])):
        tidecast("restore", seed, "--log", log, "--data", tmp_path / name, "--other-site-is-stopped")
        done = tidecast("inspect", tmp_path / name, archive, check=False)
        said[name] = (done.stdout + done.stderr).splitlines()[-1]
    assert str(archive) in said["control"]
    assert "cannot be compared" in said["warm"]


def test_a_restore_through_a_warm_log_keeps_the_numbers(start_sites, start_lab, tmp_path):  # noqa: F811
    live, warm, _ = start_sites(strict=None)
    tidecast("backup", tmp_path / "seed.backup", "--server", live.address(5))  # The same state as the seed.
    book = live.info(0)["book_id"]
    kept = live.client().call("PUT", "k", "kept")
    warm.converge(live.client().call("PUT", "wrong", "v"))
    folder = stop_once_committed(warm, (warm.primary() + 1) % 5)
    live.run("kill", "all")
    warm.run("stop", "all")
    lab = start_lab(5)
    folders = lose_voters(lab, tmp_path / "aside")
    tidecast("restore", tmp_path / "seed.backup", "--log", folder, "--until", kept, "--data", folders[0],
             "--other-site-is-stopped")
    start_voters(lab, folders)
    assert lab.read(5, "k")[1] == b"kept"
    assert lab.client(5, patience=2).call("READAFTER", f"{book}:{kept}", "k")[1] == b"kept"


def test_a_recovery_that_failed_once_keeps_the_numbers(start_lab, tmp_path):
    lab = start_lab(5, settings=BRISK)
    book, kept = lab.info(0)["book_id"], lab.client().call("PUT", "k", "kept")
    voter = (lab.primary() + 1) % 5
    stop_once_committed(lab, voter)
    folders = lose_voters(lab, tmp_path / "aside")
    shutil.move(tmp_path / "aside" / str(voter), folders[voter])
    recover = ("recover", "--accept-loss", "--node", voter, "--replicas", 5, "--lost", "0-5",
               "--data", folders[voter])
    assert "cannot reserve" in tidecast(*recover, program=WITHOUT_ROOM, check=False).stderr
    tidecast(*recover)
    start_voters(lab, folders)
    assert lab.read(5, "k")[1] == b"kept"
    assert lab.client(5, patience=2).call("READAFTER", f"{book}:{kept}", "k")[1] == b"kept"
