"""Expected failures and skips hide nothing else. It needs no build."""
import sys
from pathlib import Path

import pytest

from harness import eventually, open_bug, run

BUG = "an example"


def test_a_mark_excuses_its_own_assertion():
    with pytest.raises(pytest.xfail.Exception), open_bug(BUG):
        assert not BUG


def test_a_mark_fails_once_its_bug_is_gone():
    with pytest.raises(AssertionError, match="no longer shows"), open_bug(BUG):
        assert BUG


@pytest.mark.parametrize("fault", [lambda: run("false"), lambda: eventually(bool, 0), lambda: [][0]])
def test_a_mark_excuses_no_broken_set_up(fault):
    with pytest.raises(BaseException) as raised, open_bug(BUG):
        assert fault()
    assert issubclass(raised.type, (AssertionError, IndexError))


def test_a_mark_excuses_no_other_case_of_its_test():
    with pytest.raises(BaseException) as raised, open_bug(BUG, shows=False):
        assert not BUG
    assert raised.type is AssertionError


@pytest.mark.parametrize("call, status, said", [("skip('no 802.1Q')", 0, "test_it: no 802.1Q"),
                                                ("skip('no mount')", 1, "test_it: no mount"),
                                                ("xfail('open')", 0, "")])
def test_every_skip_is_printed_and_an_unlisted_one_fails(tmp_path, call, status, said):
    (tmp_path / "test_one.py").write_text(f"import pytest\ndef test_it(): pytest.{call}\n")
    run(sys.executable, "-m", "pytest", "--junitxml", "report.xml", cwd=tmp_path)
    result = run(sys.executable, Path(__file__).with_name("skips.py"), tmp_path / "report.xml", check=False)
    assert (result.returncode, result.stdout.strip().partition("test_one.")[2]) == (status, said)
