"""The Python package is right after its first import, whatever imports come later."""
import sys

import pytest

from harness import run
from test_bindings import WITH_LIBRARY

AGAIN = """
try:
    import tidecast
    print("imported", flush=True)
except ImportError as error:
    print(error, flush=True)
"""
FORGETS = "for name in [name for name in sys.modules if {}]: del sys.modules[name]\nexec(AGAIN, {{}})"
IMPORTS = {
    "another interpreter": "import _testcapi; _testcapi.run_in_subinterp(AGAIN)",
    "a reloader": FORGETS.format("name.startswith('tidecast')"),
    "a reloader of Python's files": FORGETS.format("name.startswith('tidecast') and '_core' not in name"),
}
USES = """
with tidecast.Client([sys.argv[1]], name="desk", silence=30, timeout=60) as client:
    statuses = [outcome.status for outcome in client.write_all([tidecast.Write().put("k", "v")] * 9000)]
    assert statuses == [tidecast.Status.APPLIED] * 9000 and ":" in client.sequence.text
    try:
        client.write(tidecast.Write().absent("k"))
    except tidecast.NotApplied:
        print("caught")
"""


def python(script, *arguments, **options):
    return run(sys.executable, "-B", "-c", f"import sys\nAGAIN = {AGAIN!r}\n{script}", *arguments,
               env=WITH_LIBRARY, **options).stdout


def test_a_second_import_fails_and_harms_nothing(start_lab):
    server = start_lab(4).address(0)
    for kind, again in IMPORTS.items():
        refusal, last = python(f"import tidecast\n{again}\n{USES}", server).splitlines()
        assert "only once in a process" in refusal and last == "caught", kind
    assert python(f"import importlib, tidecast\nimportlib.reload(tidecast)\n{USES}", server) == "caught\n"


@pytest.mark.parametrize("pretence", ["sys.abiflags = 't'", "sys.hexversion = 0x030900F0"])
def test_a_python_that_cannot_load_the_module_is_told_so(pretence):
    said = python(f"{pretence}\nexec(AGAIN)\nprint('tidecast._core' in sys.modules)")
    assert "needs Python 3.10" in said and said.endswith("False\n")
