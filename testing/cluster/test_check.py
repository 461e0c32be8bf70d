"""`serve --check` passes what a start would, and nothing else."""
import shutil
import sys
from pathlib import Path

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from lone_host import SUBNETS
from test_disk_faults import flip_byte

pytestmark = NEEDS_ROOT


@pytest.mark.parametrize("change, complaint", [
    ("link set nic_a mtu 1300", "MTU of nic_a"), ("address flush dev nic_a", "no IPv4 address"),
    ("table = 'key'", "not a Tidecast table"),
    ("metrics.listen = '192.0.2.9:7400'", "cannot listen on 192.0.2.9"),
    ("catchup.listen = '192.0.2.9:7500'", "cannot listen on 192.0.2.9"),
    ("cluster = '0123456789abcdef'", "for a new cluster")])
def test_the_check_refuses_what_a_start_would(host, tmp_path, change, complaint):
    host.plug("a")
    host.ip("link set lo up")
    tidecast("init", "--data", tmp_path / "data")
    settings = {"node": "0", "interface": "'nic_a'", "key_file": "'key'", "data": "'data'",
                "table": "'table'", "memory": "'1MiB'", "clients.trust_local_users": "true",
                "machine.never_held": "true"}

    def check():
        host.config.write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
        return host.check()

    assert check().returncode == 0
    if "=" in change:
        settings.update([change.split(" = ")])
    else:
        host.ip(change)
    assert complaint in check().stderr


def test_the_check_refuses_a_table_group_of_which_the_user_is_no_member(host):
    host.plug("a")
    host.ip("link set lo up")
    host.config.write_text(f"{host.settings}table_group = 'nogroup'")
    as_any_user = [*host.inside, "setpriv", "--clear-groups", "--bounding-set=-chown", "--inh-caps=-chown"]
    checked, started = (tidecast("serve", *words, "--config", host.config, program=[*as_any_user, TIDECAST],
                                 check=False) for words in (["--check"], []))
    assert "must be a member" in started.stderr
    assert checked.returncode == 1 and "must be a member" in checked.stderr


@pytest.mark.parametrize("lacking", ["-net_raw", "-net_admin,-sys_admin", "-bpf,-sys_admin"])
def test_the_check_refuses_an_xdp_link_without_its_capabilities(host, lacking):
    host.plug("a")
    host.ip("link set lo up")
    host.config.write_text(f"{host.settings}link = 'xdp'")
    lesser = [*host.inside, "setpriv", f"--bounding-set={lacking}", f"--inh-caps={lacking}", TIDECAST]
    checked = tidecast("serve", "--check", "--config", host.config, program=lesser, check=False)
    assert checked.returncode == 1 and "an xdp link needs CAP_NET_RAW" in checked.stderr


def test_the_check_doubts_less_memory_than_the_running_node_has(host):
    host.plug("a")
    host.settings = host.settings.replace("1MiB", "16MiB")
    host.serve()
    eventually(lambda: host.listens_on(f"{SUBNETS['a']}.1:7500") and host.info("mtu"))
    assert host.check().returncode == 0
    settings = host.config.read_text()
    host.config.write_text(settings.replace("16MiB", "8MiB"))
    assert "less than the running node" in host.check().stderr
    host.config.write_text(settings.replace('"16MiB"', str((16 << 20) - 1)))
    eventually(lambda: "less than the running node" in host.check().stderr)


def serve_beside_another_program(host):
    """The node has ports 7400, 7500 and 9400, and the other program 9000. Returns the node's settings."""
    host.plug("a")
    host.ip("link set lo up")
    host.spawn([*host.inside, sys.executable, "-c",
                "import signal, socket; held = socket.create_server(('127.0.0.1', 9000)); signal.pause()"])
    settings = f"{host.settings}clients.listen = '127.0.0.1:7400'\nmetrics.listen = '127.0.0.1:9400'\n"
    host.config.write_text(settings)
    host.node = host.spawn([*host.inside, TIDECAST, "serve", "--config", host.config])
    eventually(lambda: host.listens_on("127.0.0.1:9000") and host.listens_on("127.0.0.1:9400"))
    return settings


def test_the_check_tells_the_running_nodes_ports_from_taken_ones(host):
    settings = serve_beside_another_program(host)

    def check(old, new):
        host.config.write_text(settings.replace(old, new))
        return host.check()

    eventually(lambda: "already in use" in check(":9400", ":9000").stderr)
    for is_running in (True, False):
        if not is_running:
            host.node.kill()
            host.node.wait()
        for old, new in [("", ""), (":7400", ":7401"), ("127.0.0.1:9400", "0.0.0.0:9400"),
                         ("127.0.0.1:9400", "127.0.0.2:7400"), ("127.0.0.1:9400", "127.0.0.2:9000")]:
            assert check(old, new).returncode == 0, new
        for old, new, complaint in [
                (":7400", ":9000", "already in use"), ("127.0.0.1:9400", "0.0.0.0:9000", "already in use"),
                (":9400", ":7400", "cannot share"), ("127.0.0.1:9400", "0.0.0.0:7500", "cannot share"),
                ("metrics.listen = '127.0.0.1:9400'", "catchup.listen = '127.0.0.1:7400'", "cannot share"),
                ("metrics.listen = '127.0.0.1:9400'", "catchup.listen = '127.0.0.1:9000'", "already in use")]:
            refused = check(old, new)
            assert refused.returncode == 1 and complaint in refused.stderr, new


def test_the_check_passes_a_new_table_beside_the_running_node(host):
    host.settings = host.settings.replace("1MiB", "16MiB")
    moved = serve_beside_another_program(host).replace('/table"', '/moved"')
    host.config.write_text(moved)
    eventually(lambda: host.check().returncode == 0)
    for old, new, complaint in [(":7400", ":9000", "already in use"),
                                ("node = 5", "node = 6", "already in use"),
                                ("16MiB", "8MiB", "less than the running node")]:
        host.config.write_text(moved.replace(old, new))
        assert complaint in host.check().stderr, new


def test_the_check_needs_one_of_the_two(host):
    host.config.write_text(host.settings)
    assert host.check().returncode == 1
    host.plug("b")
    checked = host.check()
    assert checked.returncode == 0 and "nic_a" in checked.stderr


def test_the_check_reads_all_of_a_stopped_voters_folder_and_follows_its_link(host, tmp_path):
    host.plug("a")
    host.ip("link set lo up")
    shutil.unpack_archive(Path(__file__).parent / "data/written-by-0.5.tar.gz", tmp_path / "disk")
    (tmp_path / "mount").symlink_to("disk")
    voter = host.settings.replace("node = 5", "node = 0").replace('"1MiB"', '"64MiB"')
    host.config.write_text(f"{voter}data = 'mount/folder'")
    assert host.check().returncode == 0
    checkpoint = tmp_path / "disk/folder/checkpoint"
    flip_byte(checkpoint, checkpoint.stat().st_size // 2)
    assert "checkpoint is damaged" in host.check().stderr
    shutil.rmtree(tmp_path / "disk")
    assert "leads nowhere" in host.check().stderr
