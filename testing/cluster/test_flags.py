"""The whole command line, as its help describes it."""
import re

from harness import tidecast


def flags_under(*command):
    options, _, subcommands = tidecast(*command, "--help").stdout.partition("\nSubcommands:\n")
    for flag in re.findall(r"^  (--[\w-]+)", options, re.MULTILINE):
        if tidecast(*command, "--help", flag, check=False).returncode == 0:  # It needs no value.
            yield *command, flag
    for name in re.findall(r"^  ([a-z][\w-]*)", subcommands, re.MULTILINE):
        yield from flags_under(*command, name)


def test_no_flag_takes_false_or_nothing_for_true():
    flags = list(flags_under())
    assert {("import", "--restart"), ("recover", "--accept-loss"), ("lab", "up", "--join"),
            ("site", "alone", "--partner-is-never-promoted")} < set(flags)
    for *command, flag in flags:
        for value in ("false", "0", "no", ""):
            result = tidecast(*command, f"{flag}={value}", "--help", check=False)
            assert result.returncode != 0 and flag[2:] in result.stderr, (command, flag, value)
