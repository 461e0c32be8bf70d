"""What a Python client's open mirror learns, a move or new voters, reaches its other calls."""
from callers import KEY, Client, Write, unless_refused
from harness import eventually
from test_sites import PROMOTE, put_at_both, site, start_sites  # noqa: F401


def await_value(mirror, value):
    eventually(lambda: unless_refused(lambda: mirror.read(KEY).values)() == [value])


def test_a_client_knows_the_voters_that_its_mirror_reads(start_sites):  # noqa: F811
    old, new, _ = start_sites()
    client = Client([old.address(5), new.address(5)], name="desk", timeout=10)
    assert client.write(Write().put(KEY, "old"))
    with client.mirror(KEY, staleness=2) as mirror:
        site(old, "switch")
        put_at_both(new, KEY, "new")
        await_value(mirror, b"new")
        new.run("stop", 5)
        put_at_both(new, KEY, "newer")
        await_value(mirror, b"newer")
        assert unless_refused(client.write)(Write().put(KEY, "mine"))


def test_a_client_whose_mirror_is_at_the_promoted_site_writes_there(start_sites):  # noqa: F811
    old, new, link = start_sites()
    client = Client([old.address(5), new.address(5)], name="desk", timeout=30, read_timeout=1)
    assert client.write(Write().put(KEY, "old"))
    put_at_both(old, "copied")
    with client.mirror(KEY, staleness=2) as mirror:
        link("cut")
        old.run("pause", "all")
        site(new, *PROMOTE)
        promoted = eventually(lambda: new.client().call("PUT", KEY, "new"))
        await_value(mirror, b"new")
        old.run("resume", "all")  # It was only frozen, and its link is still cut.
        old.read(5, KEY)
        assert client.write(Write().put("mine", "v"))
        seen = eventually(lambda: unless_refused(client.read)(KEY))
        assert (seen.values, new.client().call("READAFTER", promoted, "mine")[1]) == ([b"new"], b"v")
