"""What a client has been shown, by a failed guard or a feed, and what it has not."""
import pytest

from tidecast import Client, Write


@pytest.mark.parametrize("seen_by", ["failed guard", "feed", "mirror"])
def test_a_read_is_no_older_than_what_the_client_was_just_told(lab, seen_by):
    lab.run("fault", "--to", 5, "--delay", "20ms")  # Well within the lab's bound of 100 ms.
    rival, missing = lab.client(), []
    with Client([lab.address(5), lab.address(6)], name="desk", patience=10) as client:
        mirror = client.mirror(staleness=30)
        for key in (f"order:{n}" for n in range(10)):
            with client.changes(key) as feed:
                number = rival.call("PUT", key, "taken")  # No key is ever removed.
                if seen_by == "feed":
                    assert feed.next(30).changes[0].data == b"taken"
                elif seen_by == "failed guard":
                    [outcome] = client.write_all([Write().absent(key).put(key, "mine")])
                    assert outcome.reason == "exists"
                else:
                    assert mirror.read(key, after=number).values == [b"taken"]
                assert client.sequence >= number
                missing += [key] if client.read(key).values == [None] else []
    assert not missing


def test_a_failed_guard_has_a_number_only_for_a_connection_that_asks(lab):
    plain, asking = lab.client(), lab.client()
    once = plain.once("desk", 1)
    number = plain.call("PUT", "k", "v")
    asking.call("CLIENT", "GUARDSEQ")
    for connection, ending in ((asking, f" {number + 1}"), (plain, ""), (asking, f" {number + 1}")):
        connection.send(*once, "ABSENT", "k")
        assert str(connection.receive()) == "GUARD 1 exists" + ending
