"""The live site leaves a write out, which the warm one therefore never meets."""
from cluster import Cluster
from harness import NEEDS_ROOT, eventually
from test_damaged_tables import commit_a_misfit
from test_sites import put_at_both, start_sites  # noqa: F401

pytestmark = NEEDS_ROOT


def test_the_sites_give_equal_hashes_after_a_misfit(start_sites):  # noqa: F811
    live, warm, _ = start_sites(settings={"timers.scale": 10})
    commit_a_misfit(Cluster(live))
    number = put_at_both(live, "later")

    def hashes_at_one_number():
        replies = {tuple(lab.client(node).call("STATEHASH")) for lab in (live, warm) for node in range(6)}
        numbers = {at for at, _ in replies}
        return len(numbers) == 1 and min(numbers) >= number and replies

    assert len(eventually(hashes_at_one_number)) == 1
