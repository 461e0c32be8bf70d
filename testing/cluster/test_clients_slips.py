"""Null arguments and endless timeouts, in each language that can pass them."""
import math

import pytest

from harness import run
from test_bindings import WITH_LIBRARY, build_c, build_java
from tidecast import Client, Error, Reader, Write


def test_c(lab, tmp_path):
    run(*build_c(tmp_path, "slips"), lab.address(5), lab.node(6)["table"], env=WITH_LIBRARY)


def test_java(lab, tmp_path):
    alone, null = run(*build_java(tmp_path, "Slips"), lab.address(5), env=WITH_LIBRARY).stdout.splitlines()
    assert "ALONE" in alone and "NULL" in null


def test_python(lab):
    times = dict.fromkeys(["timeout", "silence", "patience", "read_timeout"], math.inf)
    with (Client([lab.address(5)], name="python", **times) as client,
          client.follow(staleness=math.inf) as feed, Reader(lab.node(6)["table"], math.inf) as reader):
        written = client.write(Write().put("k", "v"))
        assert feed.next(math.inf).sequence == written
        assert client.read("k").values == reader.wait("k", None, math.inf).values == [b"v"]
        with pytest.raises(Error, match="ALONE"):
            client.wait_remote(written, math.inf)
