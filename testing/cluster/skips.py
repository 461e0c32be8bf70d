"""Fails a run of tests that has skipped one for a reason that is not listed here, and prints every skip.

usage: skips.py REPORT...    the JUnit files of pytest and of GoogleTest
"""
import os
import sys
from xml.etree import ElementTree

ALLOWED = (
    "it has one thread, and would take",  # Under a sanitizer. The plain build runs these.
    "the sanitizer's own thread rules out a new user namespace",
    "it puts signals off",  # The thread sanitizer does. The plain build runs that test.
    "it allows no thread in a forked child",  # Likewise.
    "it locks no memory",  # The address sanitizer. Likewise.
    "no 802.1Q",  # Some kernels lack it.
    "it needs a real-time policy",  # Some control groups give none.
    "these clients need npm and Node.js 20",
)


def skips_in(report):
    for case in ElementTree.parse(report).iter("testcase"):
        for skip in case.iter("skipped"):
            if skip.get("type") != "pytest.xfail":
                yield f"{case.get('classname')}.{case.get('name')}", " ".join(skip.get("message").split())


def is_allowed(reason):
    return any(allowed in reason for allowed in ALLOWED) or ("needs root" in reason and os.geteuid() != 0)


def main(reports):
    skips = [skip for report in reports for skip in skips_in(report)]
    for test, reason in skips:
        print("skipped" if is_allowed(reason) else "MUST NOT BE SKIPPED", f"{test}: {reason}")
    return not all(is_allowed(reason) for _, reason in skips)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
