"""The largest writes of keys that match many patterns."""
import itertools
import json

import pytest

from cluster import appliers

PATTERNS = [":".join(parts) + ":*" for parts in itertools.product("?*", repeat=4)]


def keys_of(group):
    """They differ only at their ends."""
    return [b"%d:b:c:d:%0990d" % (group, number) for number in range(1000)]


def members(lab, node, group, after):
    with lab.client(node, patience=60) as client:
        return client.call("FIND", "AFTER", after, "?:*:*:*:*", group)[2::2]


@pytest.mark.parametrize("threads", [0, 2])
def test_they_depose_no_primary_and_reach_every_group(start_lab, threads):
    """More are sent than the groups may fall behind by, so the last ones have to wait."""
    lab = start_lab(5, settings={"find.patterns": json.dumps(PATTERNS), "find.memory": "128MiB",
                                 **({**appliers({"0-5": threads}), "0-4:idle": "yield"} if threads else {})})
    primary = lab.primary()
    epoch = lab.info(primary)["epoch"]
    puts = [["WRITE", *(word for key in keys_of(group) for word in ("PUT", key, ""))] for group in range(2)]
    removal = ["WRITE", *(word for key in keys_of(0) for word in ("REMOVE", key))]
    with lab.client(primary) as writer:
        number = max(writer.call(*write) for write in [puts[0], removal] * 3 + [puts[1]])
    lab.read(5, "any", after=number)
    for node in (primary, (primary + 1) % 5, 5):
        assert members(lab, node, 1, number) == keys_of(1)
        assert members(lab, node, 0, number) == []
    assert lab.info(primary)["epoch"] == epoch
