"""Names, integers and text on the way out: to plain connections, stock clients and the C++ library."""
import json
import os
import threading
from itertools import product

import pytest
import redis

from harness import eventually, run
from resp_client import ReplyError, int64
from test_clients import cpp, node_folder  # noqa: F401 (fixtures)
from test_commands import refusal, run_tool

ACCOUNT = "account:? limit INT exposure INT state TEXT 8 notes BYTES 100"
NOTES = b"n" * 100
MOST = 2**53 - 1


def put_account(key="account:7", limit=1000, exposure=250, state="open", notes=NOTES):
    return "PUTFIELDS", key, 4, "limit", limit, "exposure", exposure, "state", state, "notes", notes


def named(limit=1000, exposure=250, state=b"open", notes=NOTES):
    return [b"limit", limit, b"exposure", exposure, b"state", state, b"notes", notes]


def changes_through(client, cursor, last, *options):
    changes = []
    while int(cursor.split(b":")[1]) < last:
        cursor, _, writes = client.call("CHANGES", cursor, "WAIT", 1000, *options)
        changes += [change for write in writes for change in write[2]]
    return changes


@pytest.fixture
def lab(start_lab):
    lab = start_lab(5, settings={"find.patterns": '["account:*", "wide:*", "p:?:*"]'})
    with lab.client() as client:
        client.declare(ACCOUNT, "limit:? INT")
    return lab


@pytest.fixture
def writer(lab):
    return lab.client(patience=30)


@pytest.fixture(params=["primary", "replica"])
def plain(lab, request):
    return lab.client(5 if request.param == "replica" else None, patience=30, raw=False)


def test_every_read_gives_names_integers_and_text(lab, writer, plain):
    last = writer.call("WRITE", *put_account(), "PUTINT", "limit:7", -250, "PUT", "motto", "é")
    keys = "account:7", "limit:7", "motto", "account:8", "limit:8"
    expected = [last, named(), -250, "é".encode(), None, None]
    assert plain.call("READAFTER", last, *keys) == plain.call("READ", *keys) == expected
    assert plain.call("READ", *["limit:7"] * 256)[1:] == [-250] * 256
    assert plain.call("FIND", "account:*") == [last, 0, b"account:7", named()]
    assert plain.pipeline([["MULTI"], ["READ", "limit:7"], ["READ", "account:7", "motto"], ["EXEC"]])[-1] == [
        [last, -250], [last, named(), "é".encode()]]
    assert plain.call("READRANGE", "account:7", 16, 4, "account:7", 30, 2)[1:] == [b"open", b"nn"]
    for client in (plain, writer):
        assert client.call("READINT", "account:7", "exposure", "account:7", 0, "limit:7", "value",
                           "account:8", "limit") == [last, 250, 1000, -250, None]
    assert writer.call("READ", "limit:7")[1] == int64(-250)


def test_readint_takes_only_a_declared_integer(writer):
    writer.call("WRITE", *put_account(), "PUT", "bare", int64(1000))
    for key, field, complaint in [("bare", 0, "no layout"), ("none", 0, "no layout"), ("account:7", 4, "4"),
                                  ("account:7", "limt", "limt"), ("account:7", "state", "not an INT"),
                                  ("account:8", "state", "not an INT"), ("account:7", 24, "not an INT")]:
        answer = refusal(writer, "READINT", "account:7", "limit", key, field)
        assert answer.startswith("ERR") and complaint in answer, answer


def test_a_plain_connection_gets_no_bytes_whatever_library_it_names(lab, writer):
    cursor = writer.call("CHANGES", "NOW")[0]
    writer.call("WRITE", *put_account(notes=b"\xff" * 100), "PUT", "small", int64(100),
                "PUT", b"odd\xff", "text", "PUT", "long", "€" * 80_000,
                "PUT", "large", b"x" * 250_000 + b"\xff",
                *(word for key in "abc" for word in ("PUT", f"p:1:{key}", b"x" * 150_000 + b"\xff")))
    writer.call("PUT", b"p:2:\xff", "text")
    last = writer.call("WRITE", *(word for key in "defg" for word in ("PUT", f"p:1:{key}", "x" * 200_000)))
    reads = [("READ", "account:7"), ("READ", "small"), ("READ", *["large"] * 7), ("FIND", "account:*"),
             ("FIND", "p:?:*", 1), ("FIND", "p:?:*", 2),
             ("READRANGE", "account:7", 0, 1), ("READRANGE", "account:7", 15, 4), ("LIST", "odd", 0),
             ("CHANGES", cursor, "PACKED"), ("CHANGES", cursor, "RAW"), ("DISCARDS",)]

    def read_all(client, words):
        reply = client.call(*words)
        while words[0] == "LIST" and reply[1] != 0:
            reply = client.call(*words[:2], reply[1])

    for library in (None, "redis-py", "go-redis", "unheard-of"):
        client = lab.client(5, patience=30, raw=False)
        if library:
            client.call("CLIENT", "SETINFO", "lib-name", library)
        assert client.call("READAFTER", last, *["long"] * 7)[7].decode() == "€" * 80_000
        for words in [*reads, ("EXPORT", "small"), ("SNAPSHOT",)]:
            with pytest.raises(ReplyError, match=r"CLIENT RAW.*\+bytes"):
                read_all(client, words)
        assert changes_through(client, cursor, last, *"PREFIX account PREFIX small PREFIX odd".split()) == [
            [b"putfields", b"account:7", [*named()[:-1], [255] * 100]], [b"put", b"small", [*int64(100)]],
            [b"put", [*b"odd\xff"], b"text"]]
    for request in (["RAW"], ["SETNAME", "desk+bytes"]):
        client = lab.client(5, patience=30, raw=False)
        client.call("CLIENT", *request)
        for words in reads:
            read_all(client, words)


def test_large_replies_have_names_too(writer, plain):
    fields = [f"field_{number}_{'x' * 50}" for number in range(256)]
    writer.declare("wide:? " + " ".join(f"{name} INT" for name in fields), "essay:? n INT body TEXT")
    pairs = [word for number, name in enumerate(fields) for word in (name.encode(), number)]
    writer.pipeline(("PUTFIELDS", f"wide:{key}", 256, *pairs) for key in range(60))
    last = writer.call("PUTFIELDS", "essay:1", 2, "n", 250, "body", "€" * 80_000)
    essay = [b"n", 250, b"body", "€".encode() * 80_000]
    assert plain.call("READAFTER", last, *["essay:1"] * 9)[1:] == [essay] * 9
    assert plain.call("READ", *["wide:1"] * 256)[1:] == [pairs] * 256
    assert plain.call("FIND", "wide:*")[3::2] == [pairs] * 60


def test_an_added_field_is_nil_until_a_record_has_it(writer, plain):
    plain.call("READAFTER", writer.call(*put_account()), "account:7")
    added = writer.call("LAYOUT", *ACCOUNT.split(), "floor", "INT")
    assert plain.call("READAFTER", added, "account:7")[1] == [*named(), b"floor", None]
    assert plain.call("READINT", "account:7", "floor")[1] is None
    last = writer.call("WRITE", "DEFAULTFIELDS", "account:7", 5, *put_account(limit=0)[3:], "floor", -5)
    assert plain.call("READAFTER", last, "account:7")[1] == [*named(), b"floor", -5]


def test_changes_name_whole_fields_however_a_write_is_logged(writer, plain):
    cursor = writer.call("CHANGES", "NOW")[0]
    writer.call(*put_account())
    writer.call(*writer.once("desk", 1), "ADD", "account:7", "exposure", 6, "PUTINT", "limit:7", 250)
    writer.call(*put_account(limit=1256, exposure=256))  # One byte differs.
    writer.call(*put_account(limit=1256, exposure=256, state="oven", notes=b"N" + NOTES[1:]))
    writer.call("LAYOUT", *ACCOUNT.split(), "floor", "INT")
    writer.call("PATCH", "account:7", 30, "ab")
    last = writer.call("WRITE", "REMOVE", "account:7", "PUT", "motto", "é")
    changes = [change for change in changes_through(plain, cursor, last) if change[1] != b"tidecast:layouts"]
    assert changes == [[b"putfields", b"account:7", named()],
                       [b"patchfields", b"account:7", [b"exposure", 256]],
                       [b"putfields", b"limit:7", [b"value", 250]],
                       [b"patchfields", b"account:7", [b"limit", 1256]],
                       [b"patchfields", b"account:7", [b"state", b"oven", b"notes", [0, b"N"]]],
                       [b"patchfields", b"account:7", [b"notes", [6, b"ab"]]],
                       [b"remove", b"account:7"], [b"put", b"motto", "é".encode()]]


def test_a_feed_gives_whole_characters_and_passes_halves_of_them(writer, plain):
    """K2173. The PATCH is logged as 0.9.0 logged the PUT."""
    old, new = ((name + " " * 93).encode() for name in ("Müller", "Möller"))
    writer.call("WRITE", "PUT", "name", old, *put_account(notes=old))
    cursor = writer.call("CHANGES", "NOW")[0]
    writer.call("WRITE", "PUT", "name", new, *put_account(notes=new))
    last = writer.call("WRITE", "PATCH", "name", 2, b"\xbc", "PATCH", "account:7", 26, b"\xbc")
    assert changes_through(plain, cursor, last) == [
        [b"patch", b"name", 1, "ö".encode()], [b"patchfields", b"account:7", [b"notes", [1, "ö".encode()]]],
        [b"patch", b"name", 2, [0xbc]], [b"patchfields", b"account:7", [b"notes", [2, [0xbc]]]]]


def test_no_layout_that_was_dropped_stops_a_feed(writer, plain):
    """K2186. Earlier releases took a pattern that is not UTF-8, so this may be refused."""
    cursor = writer.call("CHANGES", "NOW")[0]
    writer.pipeline([("LAYOUT", b"caf\xe9:?", "INT"), ("LAYOUTAFTER", 0, "DROP", b"caf\xe9:?")])
    writer.declare("old INT")
    writer.pipeline([("PUTINT", "old", 100), ("REMOVE", "old"), ("LAYOUTAFTER", 0, "DROP", "old")])
    last = writer.call("PUTINT", "limit:7", 0)
    plain.call("READAFTER", last, "limit:7")
    changes = changes_through(plain, cursor, last, "PREFIX", "limit:", "PREFIX", "old", "IMPORTS")
    assert [change for change in changes if change[1] != b"tidecast:layouts"] == [
        [b"put", b"old", [*int64(100)]], [b"remove", b"old"], [b"putfields", b"limit:7", [b"value", 0]]]


def test_names_count_towards_the_size_of_a_feeds_reply(writer, plain):
    """K2145. The thread that encodes it serves no writer meanwhile."""
    fields = [f"field_{number}_{'x' * 50}" for number in range(256)]
    writer.declare("wide:? " + " ".join(f"{name} TEXT 1" for name in fields))
    pairs = [word for name in fields for word in (name.encode(), b"a")]
    cursor = writer.call("CHANGES", "NOW")[0]
    last = writer.pipeline(("PUTFIELDS", f"wide:{key}", 256, *pairs) for key in range(200))[-1]
    changes_through(writer, cursor, last)
    writes = eventually(lambda: plain.call("CHANGES", cursor, "WAIT", 1000)[2])
    assert len(writes) * sum(map(len, pairs)) < 512 * 1024
    for prefix in ((), ("PREFIX", "wide:")):
        assert changes_through(plain, cursor, last, *prefix) == [
            [b"putfields", b"wide:%d" % key, pairs] for key in range(200)]


def test_a_write_from_before_a_layout_is_not_decoded_by_it(writer, plain):
    cursor = writer.call("CHANGES", "NOW")[0]
    writer.call("PUT", "old:1", "10000000")
    writer.call("REMOVE", "old:1")
    writer.declare("old:? INT")
    last = writer.call("PUTINT", "old:1", 7)
    assert changes_through(plain, cursor, last, "PREFIX", "old:") == [
        [b"put", b"old:1", b"10000000"], [b"remove", b"old:1"], [b"putfields", b"old:1", [b"value", 7]]]


def test_a_node_that_is_cut_off_still_names_the_changes_that_it_has(lab, writer):
    cursor, plain = writer.call("CHANGES", "NOW")[0], lab.client(5, raw=False)
    last = writer.call("PUTINT", "limit:7", 250)
    changes_through(lab.client(5), cursor, last)
    lab.run("partition", 5)
    eventually(lambda: lab.info(5)["serving"] == 0)
    assert changes_through(plain, cursor, last) == [[b"putfields", b"limit:7", [b"value", 250]]]


def test_no_read_mixes_a_value_with_another_layout(writer, plain):
    """The two fields change places, again and again."""
    def swap():
        for turn in range(60):
            writer.declare("swap:? " + ("limit INT used INT", "used INT limit INT")[turn % 2])
            last = writer.call("PUTFIELDS", "swap:1", 2, "limit", 1000, "used", 500_000_000)
            eventually(lambda: seen[-1] >= last)
            writer.call("REMOVE", "swap:1")
            writer.declare("DROP swap:?")
        seen.append(None)

    seen = [0]
    swapper = threading.Thread(target=swap)
    swapper.start()
    while swapper.is_alive():
        replies = plain.pipeline([("READ", "swap:1"), ("READINT", "swap:1", "limit")] * 20)
        for (number, record), integer in zip(replies[::2], replies[1::2]):
            assert not record or record[record.index(b"limit") + 1] == 1000
            assert "no layout" in str(integer) or integer[1] in (1000, None)
        if record:
            seen[0] = number
    assert seen[-1] is None


def test_an_unfinished_import_refuses_no_key_that_is_there(start_lab):
    """A plain read also looks for the layouts, of which this cluster has none."""
    client = start_lab(4).client(patience=30, raw=False)
    last = client.call("WRITE", "PUT", "motto", "é", "PUT", "tidecast:import", "loading a file")
    assert client.call("READ", "motto") == [last, "é".encode()]
    assert refusal(client, "READ", "none").startswith("STALE importing")


def test_a_client_that_decodes_values_as_text_gets_no_wrong_integer(lab, writer):
    """One that does not name its library, as Debian's redis-py does not."""
    stock = redis.Redis("127.0.0.1", lab.node(5)["port"], decode_responses=True, encoding_errors="replace")
    stock.execute_command("PATIENCE", 30_000_000)
    last = writer.call("WRITE", "PUTINT", "limit:7", 250, *put_account())
    _, limit, account = stock.execute_command("READAFTER", last, "limit:7", "account:7")
    assert limit == 250 and account[:6] == ["limit", 1000, "exposure", 250, "state", "open"]


def test_javascript_rounds_no_integer(lab, writer, node_folder):  # noqa: F811
    """The parser of node-redis 5 overflows a little below 2^53."""
    cursor = writer.call("CHANGES", "NOW")[0].decode()
    numbers = [sign * (MOST - less) for less in range(120) for sign in (1, -1)]
    last = writer.call("WRITE", *(word for each in numbers for word in ("PUTINT", f"limit:{each}", each)))
    for client in product(["ioredis", "redis", "redis-5"], [2, 3]):
        result = run("node", node_folder / "edges.js", *client, lab.node(5)["port"], cursor, last, *numbers)
        assert (result.stdout, result.stderr) == ("ok\n", ""), client


def test_redis_cli_prints_the_largest_integer(lab, writer):
    """K2197."""
    last = writer.call(*put_account(limit=MOST, exposure=-MOST))
    script = b"PATIENCE 30000000\nREADAFTER %d account:7\n" % last
    printed = run_tool("redis-cli", lab, 5, "--json", stdin=script)
    record = json.loads(printed.splitlines()[-1])[1]
    assert (record["limit"], record["exposure"]) == (str(MOST), str(-MOST))


def test_a_pattern_that_is_not_text_is_listed_as_byte_values(writer, plain):
    """K2431."""
    plain.call("READAFTER", writer.call("LAYOUT", b"caf\xe9:?", "INT"), "limit:7")
    assert [line for line, *_ in plain.call("LAYOUTS")[2:]] == [b"limit:? INT", [*b"caf\xe9:? INT"]]
    assert writer.call("LAYOUTS")[-1][0] == b"caf\xe9:? INT"


def test_every_node_tells_when_the_layouts_were_last_written(lab, writer):
    """K2112. That number rises even if their version returns."""
    ranges = "tidecast:layouts", 0, 8, "tidecast:layouts", 2**32 - 1, 8
    version = writer.call("READRANGE", *ranges)[1]
    writer.declare("brief:? INT")
    dropped = writer.call("LAYOUTAFTER", 0, "DROP", "brief:?")
    last = writer.call("PUTINT", "limit:7", 1)
    for client in writer, lab.client(5, patience=30):
        assert client.call("READRANGEAFTER", last, *ranges)[1:] == [version, int64(dropped)]


def test_the_cpp_library_names_fields_everywhere(start_lab, cpp, tmp_path):  # noqa: F811
    """Its reader may see only the accounts."""
    passwords, secrets = tmp_path / "passwords", {"TIDECAST_READER": "ab" * 24, "TIDECAST_WRITER": "cd" * 24}
    passwords.touch(0o600)
    passwords.write_text("reader read {TIDECAST_READER} read=account:*\n"
                         "writer write {TIDECAST_WRITER}\n".format(**secrets))
    lab = start_lab(5, settings={"clients.passwords_file": passwords, "find.patterns": '["account:*"]'})
    result = run(cpp / "clients/build/fields", lab.address(5), lab.node(5)["table"], tmp_path / "mirror",
                 env={**os.environ, **secrets}, check=False)
    assert result.stdout == "ok\n"
