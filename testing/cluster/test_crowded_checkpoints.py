"""Checkpoints of full tables that changed during the scan, as write_crowded_checkpoints.py left them."""
import json
import shutil
from pathlib import Path

import pytest

from harness import eventually, tidecast
from test_restore import lose_voters


@pytest.mark.parametrize("case", ["stalled-commits", "stopped-writes", "shrunken-values"])
def test_a_voter_starts_from_a_checkpoint_that_release_0_5_1_wrote_but_cannot_load(start_lab, tmp_path, case):
    shutil.unpack_archive(Path(__file__).parent / "data" / f"crowded-by-0.5.1-{case}.tar.xz", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    folder = tmp_path / "folder"
    restored = tidecast("restore", folder / "checkpoint", "--log", folder, "--data", tmp_path / "restored")
    assert f"up to {expected['sequence']}." in restored.stdout
    assert expected["hash"] in tidecast("inspect", tmp_path / "restored").stdout
    shutil.rmtree(tmp_path / "restored")

    lab = start_lab(4, memory=expected["memory"])
    folders = lose_voters(lab, tmp_path / "old")
    shutil.move(folder, folders[0])
    lab.run("start", 0)
    eventually(lambda: lab.info(0)["keys"])
