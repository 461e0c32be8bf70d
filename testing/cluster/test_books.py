"""Two books give one number to different writes, and nothing takes one for the other."""
import pickle
import shutil

from harness import eventually, run, tidecast
from resp_client import ReplyError
from test_bindings import WITH_LIBRARY, build_c, build_java
from test_find import HOLDERS, PATTERNS, Client, Refused, local_reader
from test_restore import RECOVER_ALONE, back_up, lose_voters, start_voters
from tidecast import NotApplied, SequenceNumber, Status, Write

KEY = "pos:1:x"


def client_of(lab):
    return Client([lab.address(5)], name="desk", patience=20, timeout=60, read_timeout=30)


def write(lab, value):
    with client_of(lab) as client:
        return client.write(Write().put(KEY, value))


def restore(lab, backup, aside, *options):
    folders = lose_voters(lab, aside)
    tidecast("restore", backup, "--data", folders[0], *options)
    start_voters(lab, folders)
    lab.run("wait", "all")


def fate(call, *arguments, **options):
    def attempt():
        try:
            return call(*arguments, **options) and "served"
        except Refused as refusal:
            return refusal.reason in ("discarded", "needs_book") and refusal.reason
        except ReplyError as error:
            return {"DISCARDED": "discarded", "NEEDSBOOK": "needs_book"}[str(error).split()[1]]
        except NotApplied as error:
            is_guard = error.outcome.status is Status.GUARD_FAILED
            assert error.outcome.reason.startswith(("future", "discarded") if is_guard else "NEEDSBOOK")
            return "discarded" if is_guard else "needs_book"

    return eventually(attempt)


def fates(lab, number):
    """Of every way to pass a number."""
    with (client_of(lab) as client, local_reader(lab, 5) as reader, lab.client(5, patience=20) as resp,
          client.mirror("pos:", staleness=30) as mirror):
        text = getattr(number, "text", number)
        commands = [("READAFTER", text, KEY), ("LIST", "", 0, text), ("FIND", "AFTER", text, HOLDERS, "x")]
        return {*(fate(source.read, KEY, after=number) for source in (client, client, reader, mirror)),
                *(fate(source.find, HOLDERS, "x", after=number) for source in (client, reader)),
                *(fate(resp.call, *command) for command in commands),
                fate(client.write, Write().unchanged("old", number).put("guarded", "v"))}


def test_two_restores_that_share_their_numbers(start_lab, tmp_path):
    lab = start_lab(5, settings={"find.patterns": PATTERNS})
    lab.client().call("PUT", "old", "v")
    first = write(lab, "first")
    lab.converge(first)
    back_up(lab, tmp_path / "first")
    first_lost = write(lab, "lost")
    restore(lab, tmp_path / "first", tmp_path / "1")
    inherited_claim = lab.client().claim_of("heir")
    second = write(lab, "second")
    lab.converge(second)
    back_up(lab, tmp_path / "second")
    second_lost = write(lab, "lost")

    # That option puts the numbers ahead of the date, as if the voters' clocks were four minutes behind.
    restore(lab, tmp_path / "second", tmp_path / "2", "--ignore-dates")
    others_book = lab.info(lab.primary())["book_id"]
    other = write(lab, "other")
    restore(lab, tmp_path / "second", tmp_path / "3", "--ignore-dates")
    claim = lab.client().call("CLAIM", "stock")
    for command in (("WRITE", "ONCE", "stock", 1, "CLAIM"), ("CLAIM", "stock"), ("RELEASE", "stock")):
        replies = lab.client().pipeline((*command, each) for each in (claim, f"{others_book}:{claim}"))
        assert [str(reply).split()[:2] for reply in replies] == [["ERR", "NEEDSBOOK"], ["FENCED", str(claim)]]
    assert lab.client().call("WRITE", "ONCE", "stock", 1, "CLAIM", lab.client().own(claim)) > claim
    for resent in (claim, f"{others_book}:{claim}"):
        reply, = lab.client().pipeline([("WRITE", "ONCE", "stock", 1, "CLAIM", resent)])
        assert isinstance(reply, ReplyError)
    assert lab.client().call("WRITE", "ONCE", "heir", 1, "CLAIM", inherited_claim) > claim
    own = write(lab, "own")
    # One more election in either founding would have kept them apart by chance.
    other = SequenceNumber.parse(f"{other.book:016x}:{own}")

    for number in (own, pickle.loads(pickle.dumps(own)), second, first, int(first)):
        assert fates(lab, number) == {"served"}
    for number in (other, second_lost, first_lost, int(first_lost)):
        assert fates(lab, number) == {"discarded"}
    for number in (own, second):
        assert fates(lab, int(number)) == {"needs_book"}

    with client_of(lab) as client, local_reader(lab, 5) as reader, client.follow("pos:") as feed:
        outcome, = client.write_all([Write().put(KEY, "again")])
        shown = [outcome, client.last_outcome(), client.read(KEY), client.find(HOLDERS, "x"), client,
                 reader.read(KEY), reader.find(HOLDERS, "x"), feed.next(), feed]
        assert {each.sequence.book for each in shown} == {own.book}

    for program in (build_c(tmp_path, "books"), build_java(tmp_path, "Books")):
        result = run(*program, lab.address(5), lab.node(5)["table"], other.text, env=WITH_LIBRARY)
        assert result.stdout.split() == [*["served"] * 6, *["discarded"] * 6, *["needs_book"] * 6]


def test_the_torture_runs_on_a_recovered_cluster(start_lab, tmp_path):
    lab = start_lab(4, memory="64MiB")
    lab.converge(lab.client().call("WRITE", "REMOVE", "k"))
    folders = lose_voters(lab, tmp_path / "aside")
    shutil.move(tmp_path / "aside/0", folders[0])
    tidecast(*RECOVER_ALONE, "--data", folders[0])
    start_voters(lab, folders)
    lab.run("wait", "all")
    nodes = [word for node in range(5) for word in ("--server", lab.address(node))]
    tidecast("torture", "record", *nodes, "--seconds", 2, "--writes", 1000, "--out", tmp_path / "history")


def test_a_recovered_book_honours_the_numbers_that_it_took_over(start_lab, tmp_path):
    lab = start_lab(5, settings={"find.patterns": PATTERNS})
    lab.client().call("PUT", "old", "v")
    kept = write(lab, "kept")
    lab.converge(write(lab, "last"))
    folders = lose_voters(lab, tmp_path / "aside")
    shutil.move(tmp_path / "aside/0", folders[0])
    tidecast(*RECOVER_ALONE, "--data", folders[0])
    start_voters(lab, folders)
    lab.run("wait", "all")
    tidecast("bench", "--server", lab.address(5), "--keys", 100, "--writes", 100,
             "--reads", 0, "--seconds", 1)
    own = write(lab, "own")
    assert fates(lab, kept) == {"served"}
    assert fates(lab, SequenceNumber.parse(f"{kept.book:016x}:{own}")) == {"discarded"}
