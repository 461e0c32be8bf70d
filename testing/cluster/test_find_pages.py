"""The pages of one group are all of one history."""
import pytest

from resp_client import ReplyError
from test_find import HOLDERS, PATTERNS, POSITIONS, Book, Client, Refused, local_reader


def test_no_page_follows_one_from_before_a_power_cut(start_lab):
    lab = start_lab(5, settings={"find.patterns": PATTERNS})
    book = Book(lab)
    book.write([(b"pos:%04d:x" % number, b"1") for number in range(1500)])
    with (lab.client(5, patience=20) as resp, local_reader(lab, 5) as reader,
          Client([lab.address(5)], patience=20) as client):
        before, _, *pairs = resp.call("FIND", "AFTER", book.number, HOLDERS, "x")
        key = pairs[-2]
        cursor = reader.find(HOLDERS, "x", after=book.number).cursor
        lab.run("kill", "voters")
        lab.run("start", "voters")
        book.write([(b"other", b"1")])
        lab.converge(book.number)

        for connection in (resp, lab.client(5, patience=20)):
            for options in (("FROM", key), ("FROM", key, "PAGE", before),
                            ("AFTER", book.number, "FROM", key, "PAGE", before)):
                with pytest.raises(ReplyError, match="^ERR BADCURSOR"):
                    connection.call("FIND", *options, HOLDERS, "x")
        for source in (reader, client):
            again = source.find(HOLDERS, "x").cursor
            with pytest.raises(Refused, match="bad_cursor"):
                source.find(HOLDERS, "x", cursor=cursor, after=book.number)
            for other in (reader, client):
                assert len(other.find(HOLDERS, "x", cursor=again).members) == 500

        now = resp.call("FIND", HOLDERS, "x")[0]
        for connection in (resp, lab.client(1, patience=20)):
            assert len(connection.call("FIND", "FROM", key, "PAGE", now, HOLDERS, "x")) == 1002


def start_paging(start_lab, size=1):
    lab = start_lab(5, settings={"find.patterns": PATTERNS})
    book = Book(lab)
    for first in range(0, 1500, 100):
        book.write([(b"pos:%04d:x" % number, b"1" * size) for number in range(first, first + 100)])
    return lab, book, lab.client(5, patience=20)


def cut_power(lab, book):
    lab.run("kill", "voters")
    lab.run("start", "voters")
    book.write([(b"other", b"1")])
    lab.converge(book.number)


@pytest.mark.parametrize("size", [1, 5000])
def test_a_later_write_does_not_date_a_page_and_a_refusal_does_not_last(start_lab, size):
    lab, book, resp = start_paging(start_lab, size)
    key = resp.call("FIND", "AFTER", book.number, HOLDERS, "x")[-2]
    cut_power(lab, book)
    with pytest.raises(ReplyError, match="^ERR BADCURSOR"):
        resp.call("FIND", "AFTER", book.number, "FROM", key, HOLDERS, "x")
    now = lab.client(1, patience=20).call("FIND", HOLDERS, "x")[0]
    assert len(resp.call("FIND", "FROM", key, "PAGE", now, HOLDERS, "x")) == 1002


def test_a_finished_paging_refuses_no_later_one(start_lab):
    lab, book, resp = start_paging(start_lab)
    key = resp.call("FIND", "AFTER", book.number, HOLDERS, "x")[-2]
    resp.call("FIND", "FROM", key, HOLDERS, "x")
    cut_power(lab, book)
    now = lab.client(1, patience=20).call("FIND", HOLDERS, "x")[0]
    assert len(resp.call("FIND", "FROM", key, "PAGE", now, HOLDERS, "x")) == 1002


def test_a_new_paging_does_not_vouch_for_an_old_one(start_lab):
    lab, book, resp = start_paging(start_lab)
    before, *_, key, _ = resp.call("FIND", "AFTER", book.number, HOLDERS, "x")
    cut_power(lab, book)
    for after in (0, before, book.number):
        now = resp.call("FIND", "AFTER", after, HOLDERS, "x")[0]
        for page in ((), ("PAGE", before)):
            with pytest.raises(ReplyError, match="^ERR BADCURSOR"):
                resp.call("FIND", "AFTER", after, "FROM", key, *page, HOLDERS, "x")
        assert len(resp.call("FIND", "AFTER", after, "FROM", key, "PAGE", now, HOLDERS, "x")) == 1002


def test_a_key_that_looks_like_a_cursor_is_a_key(start_lab):
    lab = start_lab(5, settings={"find.patterns": PATTERNS})
    book = Book(lab)
    with (lab.client(5, patience=20) as resp, local_reader(lab, 5) as reader,
          Client([lab.address(5)], patience=20) as client):
        for group, size in ((b"small", 1), (b"large", 5000)):
            keys = [b"pos:%b:%04d\0page-at" % (group, number) + bytes(16) for number in range(1500)]
            for first in range(0, 1500, 100):
                book.write([(key, b"1" * size) for key in keys[first:first + 100]])
            number, _, *pairs = resp.call("FIND", "AFTER", book.number, POSITIONS, group)
            pairs += resp.call("FIND", "FROM", pairs[-2], "PAGE", number, POSITIONS, group)[2:]
            assert len(pairs) == 3000 and pairs[::2] == keys
            for source in (reader, client):
                page = source.find(POSITIONS, group, after=book.number)
                for cursor in (page.cursor, keys[999]):
                    assert [*page.members, *source.find(POSITIONS, group, cursor=cursor).members] == keys
