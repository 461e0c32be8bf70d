"""`site lost` tells the writes that a promotion lost from those that their clients sent again."""
import json

from harness import NEEDS_ROOT, eventually, tidecast
from test_archive import Archiver
from test_sites import PROMOTE, await_closed, put_at_both, refusal, site, start_sites  # noqa: F401

pytestmark = NEEDS_ROOT

MARKS = {"resent_as", "maybe_resent_as", "unchecked"}
LOST = ("lost", "--json", "--library-name", "*")


def marks(listing):
    lines = [line for line in map(json.loads, listing.stdout.splitlines()) if "request" in line]
    return {line["client"]: {mark: line[mark] for mark in MARKS & line.keys()} for line in lines}


def test_a_write_that_was_sent_again_is_not_listed_as_simply_lost(start_sites):  # noqa: F811
    old, new, link = start_sites()

    def write(lab, name, value="fill"):
        words = ("WRITE", "ONCE", name, 1, "CLAIM", claims[name], "PUT", name, value)
        return eventually(lambda: lab.client().call(*words))

    names = ("gone", "resent", "renewed", "resumed", "reused")
    claims = {name: old.client().call("CLAIM", name, 0, 7) for name in names}
    kept = put_at_both(old, "k")
    link("cut")
    for name in names:
        write(old, name)
    site(new, *PROMOTE)
    claims["renewed"] = new.client().call("CLAIM", "renewed", claims["renewed"], 7)
    for name in ("resumed", "reused"):
        claims[name] = new.client().call("CLAIM", name)
    write(new, "reused", "another fill")
    expected = {"gone": {}, "reused": {}, "resumed": {"maybe_resent_as": write(new, "resumed")},
                **{name: {"resent_as": write(new, name)} for name in ("resent", "renewed")}}
    link("heal")
    await_closed(old, "yielded")

    assert marks(site(old, *LOST, "--promoted", new.address(0))) == expected
    assert marks(site(old, "lost", "--json")) == {name: {"unchecked": True} for name in names}
    assert "has no promotion" in refusal(old, "lost", "--promoted", old.address(0))

    survivors = [f"--survivor={voter}={old.node(voter)['data']}" for voter in range(3)]
    promoted = new.node(new.primary())["data"]
    for lab in (old, new):
        lab.run("kill", "all")
    offline = tidecast("site", *LOST, "--kept", kept, *survivors, "--promoted-log", promoted)
    assert marks(offline) == {name: mark or {"unchecked": True} for name, mark in expected.items()}


def test_an_archive_that_is_behind_hides_no_resend(start_sites, tmp_path):  # noqa: F811
    old, new, link = start_sites()

    def write(lab, name):
        return eventually(lambda: lab.client().call(*lab.client().once(name, 1), "PUT", name, "fill"))

    for name in ("gone", "early", "late"):
        old.client().claim_of(name)
    put_at_both(old, "k")
    link("cut")
    for name in ("gone", "early", "late"):
        write(old, name)
    site(new, *PROMOTE)
    early = {"resent_as": write(new, "early")}
    with Archiver(new, archive := tmp_path / "archive") as archiver:
        archiver.reach(early["resent_as"])
    late = {"resent_as": write(new, "late")}
    link("heal")
    await_closed(old, "yielded")

    lost, unchecked = (*LOST, "--promoted-log", archive), {"unchecked": True}
    alone = site(old, *lost)
    assert marks(alone) == {"gone": unchecked, "early": early, "late": unchecked}
    assert "ends at write" in alone.stderr
    assert marks(site(old, *lost, "--promoted", new.address(0))) == {"gone": {}, "early": early, "late": late}
    assert site(old, *lost, "--promoted", old.address(0), check=False).returncode == 1


def test_a_write_that_was_sent_again_under_another_number_is_marked(start_sites):  # noqa: F811
    old, new, link = start_sites()

    def write(lab, request, fill):
        return eventually(lambda: lab.client().call("WRITE", "ONCE", "desk", request, "CLAIM", claim,
                                                    "PUT", "fill", fill))

    claim = old.client().call("CLAIM", "desk", 0, 7)
    put_at_both(old, "k")
    link("cut")
    lost = [write(old, *each) for each in enumerate(("same", "same", "refused", "behind"), 1)]
    site(new, *PROMOTE)
    first = write(new, 1, "same")
    claim = new.client().call("CLAIM", "desk", claim, 7)
    behind = write(new, 2, "behind")
    link("heal")
    await_closed(old, "yielded")

    lines = map(json.loads, site(old, *LOST, "--promoted", new.address(0)).stdout.splitlines())
    found = {line["seq"]: {mark: line[mark] for mark in MARKS & line.keys()} for line in lines}
    assert [found[number] for number in lost] == [{"resent_as": first}, {}, {}, {"maybe_resent_as": behind}]


def test_a_new_write_that_takes_a_lost_ones_number_does_not_pass_for_its_resend(start_sites):  # noqa: F811
    old, new, link = start_sites()

    def fill(lab, name):
        request = eventually(lambda: lab.client().call("LASTONCE", name) + 1)
        return eventually(lambda: lab.client().call("WRITE", "ONCE", name, request, "CLAIM", claims[name],
                                                    "PUT", "fill", 100))

    claims = {name: old.client().call("CLAIM", name, 0, 7) for name in ("own", "desk-1", "gateway")}
    put_at_both(old, "k")
    link("cut")
    for name in claims:
        fill(old, name)
    site(new, *PROMOTE)
    later = {name: fill(new, name) for name in claims}
    link("heal")
    await_closed(old, "yielded")

    lost = ("lost", "--json", "--promoted", new.address(0))
    in_doubt = {name: {"maybe_resent_as": number} for name, number in later.items()}
    assert marks(site(old, *lost)) == in_doubt
    assert marks(site(old, *lost, "--library-name", "desk-*", "--library-name", "gateway")) == {
        **in_doubt, **{name: {"resent_as": later[name]} for name in ("desk-1", "gateway")}}
