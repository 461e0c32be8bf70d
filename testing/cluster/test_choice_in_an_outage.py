"""Which of its servers a command uses while the live cluster does not serve."""
import subprocess

import pytest

from harness import TIDECAST, eventually, tidecast
from test_sites import put_at_both, start_sites  # noqa: F401


@pytest.mark.parametrize("order", [1, -1], ids=["warm first", "warm last"])
def test_promote_finds_the_warm_site(start_sites, order):  # noqa: F811
    live, warm, link = start_sites(strict="yes")
    put_at_both(live, "k")
    link("cut")
    eventually(lambda: not live.info(5)["serving"])
    tidecast("site", "promote", "--server", ",".join([warm.address(5), live.address(5)][::order]))
    eventually(lambda: warm.client().call("PUT", "k", "new"))


def test_one_drill_does_not_outvote_voters_that_do_not_serve(lab, start_lab):
    def status(*servers):
        done = subprocess.run([TIDECAST, "status", "--json", "--server", ",".join(servers)],
                              capture_output=True, text=True, timeout=60)
        return done.stdout, done.stderr

    drill = start_lab(4)
    for each in lab, drill:
        each.converge(each.client().call("PUT", "k", "v"))
    stranger, voters = drill.address(0), [*map(lab.address, range(5))]
    lab.run("fault", "--drop", 1)
    eventually(lambda: not any(lab.info(node)["serving"] for node in range(5)))
    for servers in [stranger, *voters], [*voters, stranger]:
        shown, _ = status(*servers)
        assert [str(each.info(0)["cluster_id"]) in shown for each in (lab, drill)] == [True, False]
    assert "the servers hold different data" in status(stranger, voters[0])[1]
