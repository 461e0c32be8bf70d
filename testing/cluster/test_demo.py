"""The demo, at its smallest size. scripts/demo only installs and builds before it runs this."""
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import names, own_cores
from harness import TIDECAST, open_bug

DEMO = Path(__file__).parents[2] / "benchmarks" / "demo.py"


def start(folder, *options):
    command = ["env", "--default-signal", f"TIDECAST={TIDECAST}", "taskset", "-c", names(own_cores(2)),
               sys.executable, "-B", DEMO, "--seconds", "0.2", "--in", folder, *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)


def assert_nothing_is_left(folder):
    assert not list(folder.iterdir())
    assert subprocess.run(["pgrep", "-f", f"{folder}/tidecast-demo"]).returncode == 1


@pytest.mark.parametrize("options", [pytest.param([], id="relaxed"),
                                     pytest.param(["--strict"], id="strict", marks=pytest.mark.timed)])
def test_it_tells_the_story_on_one_screen(tmp_path, capfd, options):
    with start(tmp_path, *options) as demo:
        lines = demo.stdout.read().splitlines()
    errors = capfd.readouterr().err
    # It shows in only some runs.
    is_starved = re.search("(?s)still refuses reads: (gap|silent)|still not answering.*--event kill", errors)
    with open_bug("K1120", shows="--strict" in options and is_starved):
        assert demo.returncode == 0, errors
    assert [line[:2] for line in lines if line[0].isdigit()] == ["1.", "2.", "3.", "4.", "5."]
    assert "Wrong answers: 0" in lines and len(lines) <= 24
    # Each failure really happened.
    story = " ".join(line.strip() for line in lines)
    for proof in ("Frames resent: [1-9]", "caught up from a standby's log", "The kernel dropped [1-9]"):
        assert re.search(proof, story), story
    assert_nothing_is_left(tmp_path)


def test_ctrl_c_cleans_up(tmp_path):
    with start(tmp_path) as demo:
        assert any(line.startswith("1.") for line in demo.stdout)
        os.killpg(demo.pid, signal.SIGINT)
        demo.stdout.read()
    assert demo.returncode == 130
    assert_nothing_is_left(tmp_path)
