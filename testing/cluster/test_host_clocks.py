"""A host's date or clock source goes wrong while its node runs."""
import time
from pathlib import Path

import pytest

from cluster import STEADY
from harness import NEEDS_ROOT, TIDECAST, Lab, eventually
from operating import status
from resp_client import ReplyError
from test_date_steps import shiftable_date

SOURCE = "/sys/devices/system/clocksource/clocksource0/current_clocksource"


def test_a_primary_whose_date_the_others_dispute_gives_way_and_is_named(start_lab, tmp_path):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, settings=STEADY, env=env)
    lab.client().call("LAYOUT", "mark", "INT")

    def reserve():
        now_us = time.time_ns() // 1000
        return lab.client().call("PUTINT", "mark", now_us, "RECENT", "mark", "value", 60_000_000)

    eventually(reserve)
    first = lab.primary()
    shift(1, lab.node(first)["pid"])
    eventually(lambda: lab.info(first)["date_disputed"])
    eventually(reserve)
    assert lab.primary() != first
    eventually(lambda: f"Node {first}: its date is not that of two" in " ".join(status(lab)["warnings"]))


@NEEDS_ROOT
def test_a_guest_that_leaves_the_tsc_confirms_its_reads_from_then_on(new_lab, tmp_path):
    if "hypervisor" not in Path("/proc/cpuinfo").read_text():
        pytest.skip("only a virtual machine counts on its clock source")
    source = tmp_path / "source"
    source.write_text("tsc\n")
    source.chmod(0o644)
    lab = new_lab()
    script = f'mount --bind {source} {SOURCE}; exec "$@"'
    Lab(lab.dir, ["unshare", "--mount", "sh", "-ec", script, "sh", TIDECAST]).up(
        5, "--machine-faults", settings={**STEADY, "timers.staleness": "2s", "5:machine.never_held": "false"})
    lab.converge(lab.client().call("PUT", "halt", "no"))

    with open(source, "r+") as file:
        file.write("kvm-clock\n")
    eventually(lambda: "no longer tsc" in lab.info(5)["trouble"])
    reader = lab.client(5)
    eventually(lambda: reader.call("READ", "halt")[1] == b"no")
    lab.run("partition", 5)
    lab.client().call("PUT", "halt", "yes")
    with pytest.raises(ReplyError, match="STALE"):  # By its clock alone, it may serve for two seconds more.
        reader.call("READ", "halt")
