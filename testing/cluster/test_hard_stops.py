"""A voter gets SIGTERM while something holds it up."""
import os
import signal
import subprocess
import sys
from pathlib import Path

from deployed import stuck
from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast

pytestmark = NEEDS_ROOT
MAY_LACK_WRITES = "may lack writes that it confirmed"
SILENT_NAME_SERVER = """
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
while server.recv(512):
    print(flush=True)
"""


def lose_a_segment_on_a_very_slow_disk(start_lab):
    lab = start_lab(4, "--machine-faults", settings={"timers.election": "100ms"})
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "v")))
    voter = (lab.primary() + 1) % 5
    lab.may_fail.add(voter)
    lab.run("disk", voter, "--sync-delay", "12s")
    min(Path(lab.node(voter)["data"]).glob("log-*")).unlink()
    eventually(lambda: "was removed or replaced" in lab.log(voter))
    return lab, voter


def test_a_stop_that_cannot_finish_the_folder_fails(start_lab):
    lab, voter = lose_a_segment_on_a_very_slow_disk(start_lab)
    os.kill(lab.node(voter)["pid"], signal.SIGTERM)
    assert eventually(lambda: lab.node(voter)["ended"], 90) == "exit 1"
    assert MAY_LACK_WRITES in lab.log(voter)
    assert tidecast("inspect", lab.node(voter)["data"], check=False).returncode == 1


def test_a_stuck_voter_that_has_lost_a_file_says_so_as_it_stops(start_lab):
    lab, voter = lose_a_segment_on_a_very_slow_disk(start_lab)
    pid = lab.node(voter)["pid"]
    with stuck(pid):
        os.kill(pid, signal.SIGTERM)
        ending = eventually(lambda: os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG), 60)
    assert ending.si_status == 1 and MAY_LACK_WRITES in lab.log(voter)


def test_a_silent_name_server_does_not_spoil_a_stop(new_lab, tmp_path):
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")
    # Only the lab's processes see that file, and each node has a loopback of its own.
    overlay = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
    lab = new_lab(program=("unshare", "--mount", "sh", "-c", overlay, tmp_path / "resolv.conf", TIDECAST))
    partner = ",".join(f'"voter{node}.other-site.test:7400"' for node in range(5))
    lab.up(4, "--set", f"site.partner=[{partner}]")
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "v")))
    voter = (lab.primary() + 1) % 5
    beside = ["nsenter", "--target", str(lab.node(voter)["pid"]), "--net"]
    with subprocess.Popen([*beside, sys.executable, "-c", SILENT_NAME_SERVER],
                          stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout.readline()
            lab.run("stop", voter)
        finally:
            server.kill()
    assert "is stuck" not in lab.log(voter)
    lab.run("start", voter)
    eventually(lambda: "took its table back" in lab.log(voter))
