"""Mirrors, exports and listings of a few keys, on nodes with and without a group that covers them."""
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from callers import Client

GROUPED, PLAIN = 5, 6
SETTINGS = {f"{node}:find.patterns": '["pos:*:?", "pos:?:*"]' for node in (0, GROUPED)}


def pages_of(client, prefix, after):
    pages, cursor = [], 0
    while not pages or cursor != 0:
        number, cursor, *keys = client.call("LIST", prefix, cursor, after)
        assert number >= after
        pages.append(keys)
    return pages


def test_a_listing_that_a_group_covers_takes_one_page(start_lab):
    lab = start_lab(6, settings=SETTINGS)
    keys = [b"pos:1:", b"pos:1", b"pos:1:1:x", *(b"pos:%d:%d" % (n % 300, n // 300) for n in range(9000)),
            *(b"pos:large:%d" % n for n in range(2500))]
    last = lab.client().pipeline(("PUT", key, "v") for key in keys)[-1]
    lab.converge(last)
    covered = [b"pos:1:", b"pos:1:1", b"pos:1:1:", b"pos:none:", b"pos:large:24", b"pos:large:999"]
    for node in (0, GROUPED, PLAIN):
        with lab.client(node, patience=20) as client:
            for prefix in [*covered, b"pos:1", b"pos:", b"pos:large:"]:
                pages = pages_of(client, prefix, last)
                assert sorted(sum(pages, [])) == sorted(key for key in keys if key.startswith(prefix))
                if node != 0:  # A primary's try may take too long, and then gives way to a scan.
                    assert (len(pages) == 1) == (node == GROUPED and prefix in covered), (node, prefix)


def test_many_feeds_that_start_together_among_writes_each_begin_at_an_exact_state(start_lab):
    def state_after(count, account):
        """Write n puts two of an account's keys, and removes the two of 20 rounds before."""
        rounds = [n for n in range(count) if n % accounts == account][-20:]
        return {b"pos:%d:%s%d" % (account, leg, n): b"%d" % n for n in rounds for leg in (b"a", b"b")}

    def write():
        with lab.client() as client:
            for n in itertools.count():
                if has_ended.is_set():
                    return
                words = ["WRITE"]
                for leg in "ab":
                    prefix = f"pos:{n % accounts}:{leg}"
                    words += ["PUT", f"{prefix}{n}", n, "REMOVE", f"{prefix}{n - 20 * accounts}"]
                numbers.append(client.call(*words))

    def start(node, account):
        with clients[node].follow(f"pos:{account}:") as feed:
            return account, feed.sequence, dict(feed.contents())

    lab, accounts, numbers, has_ended = start_lab(6, settings=SETTINGS), 24, [], threading.Event()
    with ExitStack() as stack, ThreadPoolExecutor(1 + 2 * accounts) as pool:
        clients = {node: stack.enter_context(Client([lab.address(node)], timeout=60))
                   for node in (GROUPED, PLAIN)}
        writer, starts = pool.submit(write), []
        try:
            while len(numbers) < 30 * accounts and not writer.done():
                starts += pool.map(start, *zip(*itertools.product(clients, range(accounts))))
        finally:
            has_ended.set()
        writer.result()
    for account, number, values in starts:
        assert values == state_after(sum(each <= number for each in numbers), account)
    assert any(values for _, _, values in starts)
