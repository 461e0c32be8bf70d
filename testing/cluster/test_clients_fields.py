"""Named fields in C, Java and Python."""
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from callers import unless_refused
from harness import eventually, run
from relay import Relay
from test_bindings import WITH_LIBRARY, build_c, build_java
from tidecast import Client, Error, NotApplied, Reader, Refused, Status, Unavailable, Write

KEY, LAYOUT = "a:7:x", "limit INT used INT state TEXT 8 tag BYTES 2"
OPENED = {"limit": 100, "used": 0, "state": "open", "tag": b"ab"}
HALTED = {**OPENED, "used": 60, "state": "halted"}


@pytest.fixture
def lab(start_lab):
    lab = start_lab(5, settings={"find.patterns": '["a:?:*"]', "clients.patience": "20s"})
    lab.converge(lab.client().call("WRITE", "PUT", "cap", (5).to_bytes(8, "little"), "PUT", "plain", "v"))
    return lab


def connect(*servers, **options):
    return Client(servers, **{"name": "desk", "timeout": 60, "read_timeout": 30, **options})


@pytest.mark.parametrize("build", [lambda folder: build_c(folder, "fields"),
                                   lambda folder: build_java(folder, "Named")], ids=["c", "java"])
def test_c_and_java(lab, tmp_path, build):
    opened, halted = "[ limit=100 used=0 state=open tag=ab ]", "[ limit=100 used=60 state=halted tag=ab ]"
    result = run(*build(tmp_path), lab.address(5), lab.node(5)["table"], env=WITH_LIBRARY)
    assert result.stdout.splitlines() == [
        f"a:?:* {LAYOUT}", "cap INT", "2 limit", *["[ used=60 state=halted value=5 ]"] * 3,
        *[halted + "[ ][ ]"] * 3, halted, halted, "no_field", opened, "[ ]" + opened,
        "[ used=60 ][ state=halted ]", opened + halted, halted]


def test_python(lab):
    client, reader = connect(lab.address(5)), Reader(lab.node(5)["table"], patience=30)
    client.declare("a:?:*", LAYOUT)
    with pytest.raises(Error, match="layout check"):
        client.declare("cap", "INT")
    assert client.adopt("cap", "INT") < client.declare("spare", "INT") < client.drop_layout("spare")
    assert client.layouts() == [f"a:?:* {LAYOUT}", "cap INT"]

    changes, values = client.changes("a:", records=True), client.follow("a:", records=True)
    mirror = client.mirror(staleness=30)
    client.write(Write().put_fields(KEY, OPENED))
    write = (Write().put_default_fields(KEY, OPENED).add(KEY, "used", 60)
             .at_most_key(KEY, "used", KEY, "limit").at_least_key(KEY, "used", "cap", "value")
             .at_most(KEY, "used", 60).at_least(KEY, "used", 60)
             .equals(KEY, "limit", 100).equals(KEY, "state", "open").patch_fields(KEY, {"state": "halted"}))
    at = client.write(write)
    with pytest.raises(NotApplied) as failure:
        client.write(write)
    assert failure.value.outcome[3:] == (2, "limit")

    for source in (client, reader, mirror):
        fields = source.read_fields((KEY, "used"), (KEY, "state"), "cap", ("a:8:x", "used"), after=at).fields
        assert fields == [60, "halted", 5, None]
        assert source.read_records(KEY, "a:8:x", "plain").records == [HALTED, None, b"v"]
        for field, reason in ((KEY, "none"), "no_field"), ("plain", "no_layout"):
            with pytest.raises(Refused, match=reason):
                source.read_fields(field)
    for source in (client, reader):
        assert source.find_records("a:?:*", "7")[1:] == ({KEY.encode(): HALTED}, b"")
    assert [values.next(60).changes[0][1:] for _ in range(2)] == [(None, OPENED), (OPENED, HALTED)]
    assert list(values.contents()) == [(KEY.encode(), HALTED)]

    client.write(Write().patch(KEY, 25, b"B"))
    client.write(Write().remove(KEY))
    assert [[change.data for change in changes.next(60).changes] for _ in range(4)] == [
        [OPENED], [{"used": 60}, {"state": "halted"}], [{"tag": (1, b"B")}], [{}]]


def test_keys_with_no_layout_are_found_while_others_write(lab):
    """K2112. The page outlasts the reads that ask whether it had a layout."""
    writer, has_ended = lab.client(), threading.Event()
    writer.declare("other:? INT")
    members = {b"a:7:%d" % number: b"raw %d" % number for number in range(50)}
    last = writer.call("WRITE", *(word for member in members.items() for word in ("PUT", *member)))

    def write():
        while not has_ended.is_set():
            writer.pipeline([("PUTINT", "other:1", 1)] * 100)

    table = lab.node(5)["table"]
    with ThreadPoolExecutor(1) as pool:
        writes = pool.submit(write)
        try:
            for source in (connect(lab.address(5)), Reader(table, patience=30),
                           Reader(table, servers=[lab.address(1)], fallback_timeout=30)):
                for _ in range(200):
                    assert source.find_records("a:?:*", "7", after=last).members == members
        finally:
            has_ended.set()
    writes.result()


def test_python_sees_a_field_that_is_added_and_takes_none_of_another_type(lab):
    client, reader = connect(lab.address(5)), Reader(lab.node(5)["table"], patience=30)
    client.declare("k", "limit INT")
    at = client.write(Write().put_fields("k", {"limit": 1}))
    assert reader.read_records("k", after=at).records == [{"limit": 1}]
    added = client.declare("k", "limit INT used INT")
    assert reader.read_records("k", after=added).records == [{"limit": 1, "used": None}]
    at = client.write(Write().put_default_fields("k", {"limit": 9, "used": 2}))
    assert reader.read_records("k", after=at).records == [{"limit": 1, "used": 2}]
    for wrong in ({"limit": 1.0}, {"limit": None}, {1: 1}):
        with pytest.raises(TypeError):
            Write().patch_fields("k", wrong)
    with pytest.raises(TypeError):
        Write().equals("k", 0, 1)
    for wrong in ({"limit": "many"}, {"limit": 2**53}, {"none": 1}):
        [outcome] = client.write_all([Write().patch_fields("k", wrong)])
        assert outcome.status is Status.REJECTED


def test_a_feed_of_records_keeps_its_write_while_the_layouts_cannot_be_read(start_lab):
    with Relay() as relay:
        lab = start_lab(4, settings={f"{node}:clients.advertise": relay.address for node in range(5)})
        relay.port, writer = lab.node(0)["port"], lab.client(0)
        writer.declare("k INT")
        with connect(relay.address, timeout=1, read_timeout=0.1).changes("k", records=True) as feed:
            relay.on_request = lambda link, data: link.cut() if b"READRANGE" in data else data
            number = writer.call("PUTINT", "k", 7)
            with pytest.raises(Unavailable, match="layouts"):
                feed.next(60)
            assert feed.sequence < number
            relay.on_request = lambda link, data: data
            event = eventually(lambda: unless_refused(feed.next)(60))
            assert (event.sequence, event.changes[0].data) == (number, {"value": 7})


def test_a_record_that_lacks_a_new_field_can_be_put_back(lab):
    with connect(lab.address(5)) as client:
        client.declare("a:?:*", LAYOUT)
        client.write(Write().put_fields(KEY, OPENED))
        client.declare("a:?:*", LAYOUT + " fees INT")
        number, [record] = client.read_records(KEY)
        client.write(Write().unchanged(KEY, number).put_fields(KEY, {**record, "limit": 7}))
        assert client.read_records(KEY).records == [{**OPENED, "limit": 7, "fees": None}]
        with pytest.raises(NotApplied, match="needs its field limit"):
            client.write(Write().put_fields(KEY, {**record, "limit": None}))
        with pytest.raises(TypeError):
            Write().patch_fields(KEY, {"fees": None})


def test_a_mirror_takes_a_full_batch_of_fields(lab):
    with connect(lab.address(5)) as client:
        at = client.adopt("cap", "INT")
        with client.mirror("cap", staleness=30) as mirror:
            readings = mirror.read_fields_batch([[("cap", "value")]] * 16_384, after=at)
            assert [reading.fields for reading in readings] == [[5]] * 16_384
