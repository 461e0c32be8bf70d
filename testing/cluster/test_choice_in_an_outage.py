"""Which of its servers a command uses while the live cluster does not serve."""
import subprocess
import time
from contextlib import ExitStack

import pytest

from harness import TIDECAST, eventually, tidecast
from relay import Relay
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


@pytest.mark.parametrize("first_far", [0, 1], ids=["far drill", "near drill"])
def test_five_far_voters_outvote_a_drill_that_is_listed_first(start_lab, first_far):
    live, drill = start_lab(4), start_lab(4)
    for lab, value in ((live, "live"), (drill, "drill")):
        lab.converge(lab.client().call("PUT", "k", value))
    with ExitStack() as stack:
        ports = [drill.node(0)["port"], *(live.node(voter)["port"] for voter in range(5))]
        routes = [stack.enter_context(Relay(port)) for port in ports]
        for route in routes[first_far:]:
            route.on_request = lambda _, data: time.sleep(0.3) or data
        done = tidecast("export", "-", "--server", ",".join(route.address for route in routes), check=False)
    assert '"live"' in done.stdout, (done.returncode, done.stdout + done.stderr)
