"""Tours through every thread of a node, short enough to run under the sanitizers too."""
import pytest

from cluster import SMALL_BUFFER, STEADY, Cluster, appliers
from harness import NEEDS_ROOT, eventually
from load import Load
from test_find import PATTERNS, POSITIONS, Book
from test_sites import PROMOTE, put_at_both, site, start_sites  # noqa: F401


@pytest.mark.parametrize("link", ["packet", "xdp"])
def test_loss_catch_up_checkpoints_and_fail_over(start_lab, link):
    settings = {**SMALL_BUFFER, "storage.checkpoint_after": "4MiB", "timers.staleness": "500ms"}
    settings["5:ring_frames"] = 64  # Or its ring could hold most of what it misses while paused.
    settings |= appliers({"1-3": 2, 6: 3})
    lab = start_lab(6, "--link", link, settings=settings)
    cluster = Cluster(lab)
    with Load(cluster, rate=200, sizes=(0, 20_000)) as load:
        lab.run("fault", "--drop", 0.05, "--duplicate", 0.05, "--reorder", 0.05, "--corrupt", 0.05)
        load.await_writes(50)
        lab.run("heal")

        lab.run("pause", 5)
        load.await_writes(300)
        lab.run("resume", 5)
        for verb in ("wipe", "start"):
            cluster.run(verb, 6)
        load.await_reads()
        # A node that has lost many frames serves before its transfer ends, and only then does that count.
        eventually(lambda: lab.info(5)["log_catchups"] + lab.info(5)["snapshot_catchups"] >= 1)
        assert lab.info(6)["snapshot_catchups"] >= 1
        eventually(lambda: lab.info(1)["checkpoints"] >= 1)

        for verb in ("kill", "stop"):
            primary = lab.primary()
            epoch = lab.info(primary)["epoch"]
            cluster.run(verb, primary)
            load.await_writes()
            cluster.run("start", primary)
            load.await_reads()
            assert lab.info(primary)["epoch"] > epoch
    lab.run("stop", "all")


@NEEDS_ROOT
def test_two_sites_copy_fail_over_switch_and_promote_with_groups(start_sites):  # noqa: F811
    settings = {**STEADY, "timers.staleness": "500ms", "find.patterns": PATTERNS, **appliers({"0-5": 2})}
    east, west, _ = start_sites(settings=settings)
    book = Book(east)

    def churn_and_find():
        with book.lab.client(5, patience=20) as finder:
            for _ in range(3):
                finder.send("FIND", "AFTER", book.number + 1, POSITIONS, 1)  # It reads beside the appliers.
                book.churn(500)
                finder.receive()
            found = eventually(lambda: finder.call("FIND", "AFTER", book.number, POSITIONS, 1))
        assert found[1:] == [0, *(word for pair in book.group(1, b"1") for word in pair)]

    def copy():
        put_at_both(book.lab, "before")
        churn_and_find()
        number = put_at_both(book.lab, "after")
        assert east.converge(number) == west.converge(number)

    copy()
    for lab in (west, east):
        primary = lab.primary()
        lab.run("stop", primary)
        lab.run("start", primary)
        lab.run("wait", primary)
        copy()

    site(east, "switch")
    book.lab = west
    copy()

    west.run("kill", "all")
    site(east, *PROMOTE)
    book.lab = east
    eventually(lambda: east.client().call("PUT", "promoted", 1))
    churn_and_find()
    east.run("stop", f"{east.primary()},5")
