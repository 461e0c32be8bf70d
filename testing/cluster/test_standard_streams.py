"""Commands whose standard streams are full or closed."""
import os
import subprocess

import pytest

from harness import TIDECAST, eventually, tidecast


def fails_on_a_full_disk(*words):
    with open("/dev/full", "w") as full:
        done = subprocess.run([TIDECAST, *words], stdout=full, stderr=subprocess.PIPE, text=True)
    return done.returncode == 1 and "cannot write to standard output: No space left" in done.stderr


def test_a_question_fails_if_its_answer_is_lost(lab, tmp_path):
    for words in ("status", "status --json", "status --can-stop 4"):
        assert fails_on_a_full_disk(*words.split(), "--server", lab.address(0)), words
    tidecast("keygen", tmp_path / "key")
    assert fails_on_a_full_disk("inspect", tmp_path / "key")
    (tmp_path / "rows.csv").write_text("key,value\nk,v\n")
    assert fails_on_a_full_disk("import", "--check", "--rows", "1", tmp_path / "rows.csv")


@pytest.mark.parametrize("stream", [1, 2])
def test_no_file_or_socket_takes_a_closed_stream(tmp_path, stream):
    os.mkfifo(tmp_path / "rows.csv")
    with subprocess.Popen([TIDECAST, "import", "--check", tmp_path / "rows.csv"],
                          preexec_fn=lambda: os.close(stream)) as command, open(tmp_path / "rows.csv", "w"):
        eventually(lambda: os.path.exists(f"/proc/{command.pid}/fd/{stream}"))
        assert os.readlink(f"/proc/{command.pid}/fd/{stream}") == "/dev/null"
