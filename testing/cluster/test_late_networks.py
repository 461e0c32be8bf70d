"""A node starts with either of its two networks, and has all of the other once that appears."""
import pytest

from harness import NEEDS_ROOT, eventually
from lone_host import SUBNETS

pytestmark = NEEDS_ROOT


@pytest.mark.parametrize("early, late", ["ab", "ba"])
def test_a_network_that_comes_late_or_anew_gets_catch_up_and_its_mtu(host, early, late):
    host.plug(early)
    host.serve()
    eventually(lambda: host.listens_on(f"{SUBNETS[early]}.1:7500"))
    assert host.info("mtu") == 9000
    for number, mtu in [(1, 1500), (2, 4000)]:
        host.plug(late, number, mtu)
        eventually(lambda: host.listens_on(f"{SUBNETS[late]}.{number}:7500") and host.info("mtu") == mtu, 20)
        host.ip(f"link delete nic_{late}")


def test_a_port_may_be_on_the_missing_network(host):
    host.plug("b")
    host.serve(f'metrics.listen = "{SUBNETS["a"]}.1:9400"')
    eventually(lambda: host.listens_on(f"{SUBNETS['a']}.1:9400"))
