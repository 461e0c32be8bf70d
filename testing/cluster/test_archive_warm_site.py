"""The archiver of a warm site."""
import os

from cluster import SMALL_LOG, STEADY, VOTERS, cursor_at
from harness import NEEDS_ROOT, eventually, tidecast
from test_archive_faults import Archiver
from test_sites import put_at_both, start_sites  # noqa: F401

pytestmark = NEEDS_ROOT


def test_it_goes_on_after_a_gap(start_sites, tmp_path):  # noqa: F811
    def has_dropped(voter):
        with warm.client(voter) as client:
            client.send("CHANGES", cursor, "RAW")
            return str(client.receive()).startswith("GONE")

    def is_trimmed():
        live.client().pipeline([("PUT", "k", os.urandom(100_000)) for _ in range(10)])
        return put_at_both(live, "k") and all(map(has_dropped, VOTERS))

    live, warm, _ = start_sites("--round-trip", "1ms",
                                settings={**STEADY, **SMALL_LOG, "storage.largest_share": 0})
    with Archiver(warm, tmp_path / "archive") as archiver:
        archiver.reach(first := put_at_both(live, "k"))
    cursor = cursor_at(live, first)
    eventually(is_trimmed, 120)
    with Archiver(warm, tmp_path / "archive") as archiver:
        eventually(lambda: any(each["gaps"] for each in archiver.reports))
        archiver.reach(last := put_at_both(live, "k"))
    backup, = (tmp_path / "archive").glob("gap-*.backup")
    restored = tidecast("restore", backup, "--log", backup.parent, "--data", tmp_path / "restored",
                        "--other-site-is-stopped")
    assert f"Kept every write up to {last}." in restored.stdout
