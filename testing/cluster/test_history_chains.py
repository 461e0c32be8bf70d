"""Random chains of power cuts, restores, recoveries, switches and promotions, with voters replaced too.

Each number and cursor that was given on the way must later mean the same write, or be refused.
$SEED names another chain.
"""
import os
import random
import shutil
from contextlib import ExitStack
from typing import NamedTuple

import pytest

from cluster import STEADY
from harness import NEEDS_ROOT, eventually, tidecast
from resp_client import ReplyError
from test_find import HOLDERS, PATTERNS, Client, Refused, local_reader
from test_restore import RECOVER_ALONE, back_up, lose_voters, start_voters
from test_sites import PROMOTE, put_at_both, site, start_sites  # noqa: F401 (a fixture)
from tidecast import SequenceNumber, Write

pytestmark = NEEDS_ROOT

STOPPED = "--other-site-is-stopped"
REFUSALS = ("DISCARDED", "BEHIND", "OTHERBOOK", "BADCURSOR", "GONE", "GUARD", "NEEDSBOOK")


class Token(NamedTuple):
    """What clients held just after one write, which is the only one to its key."""
    key: str
    number: int
    feed_cursor: str
    list_cursor: object
    find_cursor: bytes


def outcome(call, *arguments, **options):
    """Its result, or None if it is refused for what it passes."""
    def attempt():
        try:
            return [call(*arguments, **options)]
        except ReplyError as error:
            if not str(error).removeprefix("ERR ").startswith(REFUSALS):
                raise
        except Refused as refusal:
            if refusal.reason not in ("discarded", "behind", "bad_cursor", "needs_book"):
                return None
        return [None]

    return eventually(attempt)[0]


class Chain:
    def __init__(self, sites, folder, dice):
        self.live, self.other, self.link = sites
        self.folder, self.dice = folder, dice
        self.is_paired = True
        self.tokens = []
        self.kept = set()  # The keys that the live site has,
        self.numbered = set()  # and those of them whose numbers it must honour.
        self.backups = []

    def path(self):
        return self.folder / f"file-{self.dice.getrandbits(64)}"

    def call_primary(self, *words):
        with self.live.client() as client:
            return client.call(*words)

    def write(self):
        key = f"w:{len(self.tokens)}"
        number = eventually(lambda: self.call_primary("PUT", key, "v"))
        assert number not in [token.number for token in self.tokens]
        with self.live.client(5, patience=20) as client, local_reader(self.live, 5) as reader:
            book = eventually(lambda: client.call("CHANGES", "NOW"))[0].decode().split(":")[0]
            page = reader.find(HOLDERS, "x", after=SequenceNumber.parse(f"{book}:{number}"))
            listed = client.call("LIST", "", 0)
        self.tokens.append(Token(key, number, f"{book}:{number}", listed[1], page.cursor))
        self.kept.add(key)
        self.numbered.add(key)
        return key

    def back_up(self):
        self.backups.append((self.path(), {*self.kept}, {*self.numbered}))
        back_up(self.live, self.backups[-1][0])

    def pair(self):
        if not self.is_paired:
            self.other.run("seed", "--strict", "no")
        self.is_paired = True
        put_at_both(self.live, "confirmed")

    def lose_both(self):
        if self.is_paired:
            self.other.run("kill", "all")
        self.is_paired = False
        aside = self.path()
        return aside, lose_voters(self.live, aside)

    def replace_voter(self):
        voter = self.dice.randrange(5)
        self.live.run("wipe", voter)
        self.live.run("start", voter)
        self.live.run("wait", "all")

    def cut_power(self):
        self.live.run("kill", "voters")
        self.live.run("start", "voters")

    def restore(self):
        backup, kept, numbered = self.dice.choice(self.backups)
        self.kept, self.numbered = {*kept}, {*numbered}
        _, folders = self.lose_both()
        for folder in self.dice.sample(folders, self.dice.choice((1, 5))):
            tidecast("restore", backup, "--data", folder, STOPPED)
        start_voters(self.live, folders)

    def recover(self):
        self.live.converge()
        aside, folders = self.lose_both()
        shutil.move(aside / "0", folders[0])
        tidecast(*RECOVER_ALONE, "--data", folders[0], STOPPED)
        self.numbered.discard(self.tokens[-1].key)
        start_voters(self.live, folders)

    def switch(self):
        site(self.live, "switch")
        self.live, self.other = self.other, self.live

    def promote(self):
        self.link("cut")
        lost = self.write()
        self.kept.remove(lost)
        self.numbered.remove(lost)
        self.live.run("kill", "all")
        site(self.other, *PROMOTE)
        self.live, self.other, self.is_paired = self.other, self.live, False

    def mirror(self, *labs):
        with Client([lab.address(5) for lab in labs], timeout=60) as client:
            return client.mirror("w:", staleness=0.5)

    def take(self, step):
        print("---", step.__name__)
        if step in (self.switch, self.promote):
            self.pair()
        with ExitStack() as stack:
            labs = (self.live, self.other) if self.is_paired else (self.live,)
            ends_book = step in (self.restore, self.recover)
            mirrors = [] if ends_book else [stack.enter_context(self.mirror(*labs))]
            step()
            self.live.run("wait", "all")
            if self.dice.random() < 0.5:
                self.replace_voter()
            self.write()
            self.check([*mirrors, stack.enter_context(self.mirror(self.live))])
        self.back_up()

    def check(self, mirrors):
        book = self.tokens[-1].feed_cursor.split(":")[0]
        newest = SequenceNumber.parse(f"{book}:{self.live.converge(self.tokens[-1].number)[0]}")
        node = self.dice.randrange(6)
        with self.live.client(node) as client, local_reader(self.live, node, patience=0) as reader:
            for mirror in mirrors:
                eventually(lambda: outcome(mirror.read, "w:", after=newest))
            for key, number, feed_cursor, list_cursor, find_cursor in self.tokens:
                for passed in map(SequenceNumber.parse, (feed_cursor, str(number))):
                    is_clear = passed.book or number < 2**49
                    reply = outcome(client.call, "READAFTER", passed.text, key)
                    readings = [outcome(source.read, key, after=passed) for source in (reader, *mirrors)]
                    guard = outcome(self.call_primary, "WRITE", "UNCHANGED", "pos:0:x", passed.text)
                    for values in (reply and reply[1:], guard and [b"v"],
                                   *(reading and [*reading.values] for reading in readings)):
                        if values is None:
                            assert not (is_clear and key in self.numbered), key
                        else:
                            assert values == [b"v"] and is_clear and key in self.kept, key
                if key not in self.kept:
                    assert not outcome(client.call, "CHANGES", feed_cursor), key
                    assert not outcome(client.call, "LIST", "", list_cursor), key
                    assert not outcome(reader.find, HOLDERS, "x", cursor=find_cursor), key


@pytest.mark.parametrize("seed", [int(os.environ["SEED"])] if "SEED" in os.environ else [2, 3])
def test_every_number_and_cursor_keeps_its_meaning_or_is_refused(start_sites, tmp_path, seed):  # noqa: F811
    dice = random.Random(seed)
    chain = Chain(start_sites(settings={**STEADY, "find.patterns": PATTERNS}), tmp_path, dice)
    chain.live.client().pipeline(("PUT", f"pos:{number}:x", 1) for number in range(2500))
    chain.write()
    chain.back_up()
    steps = [chain.cut_power, chain.restore, chain.recover, chain.switch, chain.promote]
    steps += dice.sample(steps, 2)
    dice.shuffle(steps)
    for step in steps:
        chain.take(step)


@pytest.mark.parametrize("stops_early", [False, True])
def test_a_restore_passes_a_site_that_was_promoted_just_after_another(start_sites, tmp_path,  # noqa: F811
                                                                      stops_early):
    chain = Chain(start_sites(settings={**STEADY, "find.patterns": PATTERNS}), tmp_path, random.Random(1))
    chain.write()
    chain.back_up()
    for step in (chain.restore, chain.write, chain.pair, chain.promote, chain.write, chain.back_up):
        step()
        chain.live.run("wait", "all")
    _, before, _, promoted = chain.tokens
    chain.live.run("stop", 0)
    aside, folders = chain.lose_both()
    early = (aside / "0" / "checkpoint", "--log", aside / "0", "--until", before.number)
    tidecast("restore", *(early if stops_early else chain.backups[-1][:1]), "--data", folders[0], STOPPED)
    start_voters(chain.live, folders)
    assert eventually(lambda: chain.live.client().call("PUT", "k", "v")) > promoted.number


def test_a_client_tells_of_a_lost_number_that_only_its_mirror_showed(start_sites):  # noqa: F811
    live, other, link = start_sites(settings=STEADY)
    put_at_both(live, "confirmed")
    with (local_reader(live, 5),
          Client([live.address(5), other.address(5)], name="desk", timeout=60) as client):
        link("cut")
        lost = live.client().call("PUT", "w:lost", "v")
        with client.mirror("w:") as mirror:
            eventually(lambda: outcome(mirror.read, "w:lost", after=lost))
        live.run("kill", "all")
        site(other, *PROMOTE)
        other.converge(client.write(Write().put("w:new", "v")))
        assert not outcome(client.read, "w:lost")
        assert eventually(lambda: outcome(client.read, "w:lost")).values == [None]
