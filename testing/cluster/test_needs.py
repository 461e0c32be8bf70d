"""The settings against the memory and the room that the host has."""
import os

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast

pytestmark = NEEDS_ROOT


@pytest.fixture
def host(host):
    host.plug("a")
    host.ip("link set lo up")
    return host


def after(host, script, *words):
    """Runs `tidecast serve` in a mount namespace that this script has prepared."""
    program = [*host.inside, "unshare", "--mount", "sh", "-ec", f'{script}; exec "$@"', "sh", TIDECAST]
    return tidecast("serve", "--config", host.config, *words, program=program, check=False, timeout=60)


def test_the_check_refuses_more_memory_than_the_host_has(host, tmp_path):
    there_is = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    if there_is > 500 << 30:
        pytest.skip("no table may be as large as this host's memory")
    (tmp_path / "shm").mkdir()
    settings = host.settings.replace('/table"', '/shm/table"')
    host.config.write_text(settings.replace('"1MiB"', str(there_is * 9 // 10)))
    checked = after(host, f"mount -t tmpfs -o size={4 * there_is} shm {tmp_path}/shm", "--check")
    reserved = sum(int(line.split()[1]) << 10 for line in open("/proc/meminfo") if "Hugetlb:" in line)
    assert checked.returncode == 1 and f"this host has {there_is - reserved >> 20} MiB" in checked.stderr


def test_neither_the_check_nor_a_start_takes_more_memory_than_the_control_group_allows(host):
    host.config.write_text(host.settings.replace("1MiB", "100MiB"))

    def limited_to(limit):
        return ("mount -t tmpfs groups /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory; "
                f"echo {limit} | tee /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes")

    for limit in "max", 300 << 20:
        assert after(host, limited_to(limit), "--check").returncode == 0
    for words in ["--check"], []:
        refused = after(host, limited_to(200 << 20), *words)
        assert refused.returncode == 1 and "its control group allows 200 MiB" in refused.stderr


def test_the_limit_at_which_the_group_is_throttled_counts_too(host):
    if not any(line.startswith("0::") for line in open("/proc/self/cgroup")):
        pytest.skip("this host has only the first version of control groups")
    host.config.write_text(host.settings.replace("1MiB", "100MiB"))
    throttled = f"mount -t tmpfs groups /sys/fs/cgroup; echo {200 << 20} > /sys/fs/cgroup/memory.high"
    refused = after(host, throttled, "--check")
    assert refused.returncode == 1 and "its control group allows 200 MiB" in refused.stderr


def test_the_check_compares_a_voters_disk_with_a_full_table(host, tmp_path):
    (tmp_path / "disk").mkdir()
    voter = host.settings.replace("node = 5", "node = 0").replace("1MiB", "100MiB")
    host.config.write_text(f"{voter}data = 'disk/data'\n[storage]\nallow_volatile = true\n"
                           "retain_log = '16MiB'\ncheckpoint_after = '16MiB'")

    def check(size, then="true"):
        return after(host, f"mount -t tmpfs -o size={size} disk {tmp_path}/disk; {then}", "--check")

    small, shared, enough = check("959M"), check("961M", f"fallocate -l 2M {tmp_path}/disk/x"), check("961M")
    assert small.returncode == 1 and "will need 960 MiB, and its file system has 959 MiB" in small.stderr
    assert shared.returncode == 0 and "will need 960 MiB, and its file system has 959 MiB" in shared.stderr
    assert enough.returncode == 0 and "will need" not in enough.stderr


def test_a_node_starts_with_no_room_to_keep_its_table_and_says_so_while_that_lasts(host, tmp_path):
    (tmp_path / "shm").mkdir()
    script = (f"mount -t tmpfs -o size=80M shm {tmp_path}/shm; fallocate -l 70M {tmp_path}/shm/other; "
              'exec "$@"')
    host.inside += ["unshare", "--mount", "sh", "-ec", script, "sh"]
    host.settings = host.settings.replace('/table"', '/shm/table"').replace("1MiB", "16MiB")
    host.serve()
    eventually(lambda: "no room to keep the table" in host.info("trouble"), 20)
    checked = host.check()
    assert checked.returncode == 0 and "has no room for the table" in checked.stderr
    os.unlink(f"/proc/{host.node.pid}/root{tmp_path}/shm/other")
    eventually(lambda: "no room" not in host.info("trouble"))
