"""What an operator or a client is told when a host is set up wrongly."""
import os
import re

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from operating import BRISK, status

pytestmark = NEEDS_ROOT


def test_status_names_a_second_replica_with_the_same_number(start_lab, host, tmp_path):
    lab = start_lab(6, settings=BRISK)

    def twins():
        return [text for text in status(lab, 0)["warnings"] if "several processes" in text]

    lab.run("kill", 5)
    lab.run("start", 5)
    network = host.enter_context(open(f"/proc/{lab.node(6)['pid']}/ns/net"))
    lab.run("stop", 6)
    lab.read(5, "key")
    assert not twins()
    settings = (lab.dir / "node-6" / "config.toml").read_text()
    settings = re.sub(r"(?m)^\w+_fd = .*", "", settings).replace("node = 6", "node = 5")
    (tmp_path / "twin.toml").write_text(settings.replace("[clients]", "[clients]\nlisten = '127.0.0.1:7400'"))
    twin = host.spawn(["nsenter", f"--net=/proc/{os.getpid()}/fd/{network.fileno()}", "sh", "-c",
                       'ip link set lo up && exec "$@"', "sh", TIDECAST, "serve", "--config",
                       tmp_path / "twin.toml"])
    [warning] = eventually(twins, 20)
    assert warning.startswith("Node 5:") and lab.address(5) in warning and "127.0.0.1:7400" in warning
    twin.kill()
    eventually(lambda: not twins())


def test_a_writer_is_told_that_the_disks_are_full(start_lab):
    from tidecast import Client, Unavailable, Write
    lab = start_lab(4, "--memory-disks", "24MiB", memory="64MiB", settings={"timers.scale": 4})
    with pytest.raises(Unavailable, match="the disk is full on voters"):
        with Client([lab.address(node) for node in range(5)], name="writer", timeout=4) as client:
            for key in range(600):
                client.write(Write().put(str(key), os.urandom(100_000)))
    eventually(lambda: all(node["role"] != "primary" for node in lab.status()["nodes"]))
    eventually(lambda: any("its disk is full" in text for text in status(lab, 0)["warnings"]))
    refused = tidecast("write", "--server", lab.address(0), "--timeout", "3s", "PUT", "k", "v", check=False)
    assert refused.returncode in (1, 4) and "the disk is full on voters" in refused.stderr
