"""`changes` with both a first number and a last time."""
from datetime import datetime, timedelta, timezone

from cluster import STEADY
from harness import tidecast
from test_archive import Archiver, changes, stop_once_committed
from test_date_steps import shiftable_date, text


def test_a_write_before_from_does_not_end_the_range(start_lab, tmp_path):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, memory="8MiB", settings=STEADY, env=env)
    client, archive = lab.client(), tmp_path / "archive"
    with Archiver(lab, archive) as archiver:
        client.call("PUT", "first", "v")
        tidecast("backup", tmp_path / "backup", "--server", lab.address(lab.primary()))
        client.call("PUT", "second", "v")
        shift(2)
        client.call("PUT", "stamped-ahead", "v")
        shift(0)
        wanted = [client.call("PUT", f"trade-{n}", "v") for n in range(5)]
        moment = text(datetime.now(timezone.utc) + timedelta(hours=1))
        shift(3)
        archiver.reach(client.call("PUT", "later", "v"))
    folder = stop_once_committed(lab, (lab.primary() + 1) % 5)
    sources = {"cluster": ("--server", lab.address(5)), "archive": ("--log", archive),
               "folder": ("--log", folder)}
    sources["backup"] = ("--log", archive, "--backup", tmp_path / "backup")
    got = {name: [line["seq"] for line in changes("--from", wanted[0], "--until-time", moment, *source)]
           for name, source in sources.items()}
    assert got == dict.fromkeys(sources, wanted)
