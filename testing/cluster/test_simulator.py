"""Seeds of `tidecast sim` that show open bugs. Any change to the protocol may move them."""
import pytest

from harness import open_bug, tidecast

FAILING_SEEDS = {"K164": [770000340], "K165": [770010440]}


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=open_bug(bug, always=False))
                                  for bug, seeds in FAILING_SEEDS.items() for seed in seeds])
def test_the_run_keeps_every_invariant(seed):
    tidecast("sim", "--seed", seed)
