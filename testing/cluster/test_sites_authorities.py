"""Which certificate authorities `configure --partner` makes a site trust."""
import shutil

import pytest

from harness import run, tidecast


@pytest.mark.parametrize("sites", [["east"], ["east", "west"]], ids=["one site", "two sites"])
def test_a_replaced_authority_is_trusted_no_more(tmp_path, sites):
    def configure(name):
        (tmp_path / "hosts").write_text("".join(f"10.9.{sites.index(name)}.{n + 1} eth1\n" for n in range(5)))
        partner = [f"--partner={other}" for other in sites if other != name and (tmp_path / other).exists()]
        tidecast("configure", "hosts", "--out", name, "--memory", "8MiB", *partner, cwd=tmp_path)

    for name in sites * 2:
        configure(name)
    shutil.copy(tmp_path / "east/node-0/node.pem", tmp_path / "old.pem")
    old_authority = (tmp_path / "east/ca.pem").read_text()
    for name in sites:
        for file in ("ca.key", "ca.pem"):
            (tmp_path / name / file).unlink()
        for each in (name, *sites):
            configure(each)
    files = set(tmp_path.glob("*/*ca.pem"))

    def trusting(certificate):
        return {file for file in files
                if run("openssl", "verify", "-CAfile", file, certificate, check=False).returncode == 0}

    assert not trusting(tmp_path / "old.pem")
    for name in sites:
        assert trusting(tmp_path / name / "node-0/node.pem") == files

    # One that the operator has added stays, at both sites.
    with open(tmp_path / "east/ca.pem", "a") as file:
        file.write(old_authority)
    for name in sites * 2:
        configure(name)
    assert trusting(tmp_path / "old.pem") == files
