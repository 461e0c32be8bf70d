"""The secret that places keys in a table, as listings and their cursors show it."""
import itertools
import shutil
from pathlib import Path

import pytest

from harness import TIDECAST, eventually, run, tidecast
from resp_client import ReplyError
from test_bindings import JNA, ROOT, WITH_LIBRARY
from test_restore import RECOVER_ALONE, lose_voters, start_voters
from tidecast import Client, Reader, Refused

KEYS = sorted(b"position:%d" % number for number in range(5000))


def fill(lab):
    return lab.converge(eventually(lambda: lab.client().pipeline([("PUT", key, "v") for key in KEYS])[-1]))


def page(lab, node, cursor):
    with lab.client(node) as client:
        _, cursor, *keys = eventually(lambda: client.call("LIST", "position:", cursor))
    return cursor, keys


def pages(lab, node):
    found, cursor = [], 0
    while not found or cursor != 0:
        cursor, keys = page(lab, node, cursor)
        found.append(keys)
    return found


def listing(lab, cursor=0):
    """Each page comes from another node."""
    nodes = [node["node"] for node in lab.status()["nodes"]]
    for node in nodes:
        page(lab, node, page(lab, nodes[0], 0)[0])
    keys = []
    for node in itertools.cycle(nodes):
        cursor, more = page(lab, node, cursor)
        keys += more
        if cursor == 0:
            return keys


def assert_refuses(lab, cursor):
    for node in lab.status()["nodes"]:
        page(lab, node["node"], 0)
        with pytest.raises(ReplyError, match="^ERR BADCURSOR"):
            lab.client(node["node"], patience=10).call("LIST", "position:", cursor)


@pytest.mark.parametrize("restored_voters", [1, 5])
def test_a_restored_cluster_has_another_order_and_refuses_the_old_cursors(lab, tmp_path, restored_voters):
    fill(lab)
    order, (cursor, _) = listing(lab), page(lab, 5, 0)
    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    folders = lose_voters(lab, tmp_path / "old")
    for folder in folders[:restored_voters]:
        tidecast("restore", tmp_path / "backup", "--data", folder)
    start_voters(lab, folders)
    new_order = listing(lab)
    assert sorted(new_order) == KEYS
    assert len(set(new_order[:500]) & set(order[:500])) < 150
    assert_refuses(lab, cursor)


def test_a_recovered_cluster_refuses_the_old_cursors_however_few_numbers_it_discards(lab, tmp_path):
    fill(lab)
    cursor, _ = page(lab, 5, 0)
    order = listing(lab)
    folders = lose_voters(lab, tmp_path / "old")
    tidecast(*RECOVER_ALONE, "--data", shutil.move(tmp_path / "old" / "0", folders[0]))
    start_voters(lab, folders)
    assert len(set(listing(lab)[:500]) & set(order[:500])) < 150  # So it has a new secret.
    assert_refuses(lab, cursor)


def test_the_order_outlasts_a_new_cluster_key_and_the_loss_of_every_process(lab, tmp_path):
    fill(lab)
    before = [pages(lab, node) for node in range(7)]
    tidecast("keygen", tmp_path / "new.key")
    lab.run("kill", "all")
    lab.run("start", "all", "--set", f"key_file={tmp_path / 'new.key'}")
    after = [pages(lab, node) for node in range(7)]
    assert after[:5] == before[:5]
    # Keys that collide lie in the order of their arrival, and a plain replica's now came in a snapshot.
    assert [list(map(sorted, each)) for each in after] == [list(map(sorted, before[0]))] * 7
    assert sorted(listing(lab)) == KEYS
    assert not any("keys again" in lab.log(node) for node in range(5))


def test_a_cursor_outlasts_restarts_and_a_new_primary(lab):
    fill(lab)
    cursor, first = page(lab, 5, 0)
    nodes = f"{lab.primary()},5"
    lab.run("kill", nodes)
    lab.primary()
    lab.run("start", nodes)
    assert sorted(first + listing(lab, cursor)) == KEYS


@pytest.mark.parametrize("release", ["0.3", "0.4"])
def test_folders_of_an_earlier_release_come_to_one_order(lab, tmp_path, release):
    shutil.unpack_archive(Path(__file__).parent / "data" / f"written-by-{release}.tar.gz", tmp_path)
    folders = lose_voters(lab, tmp_path / "old")
    for folder in folders:
        shutil.copytree(tmp_path / "folder", folder)
    start_voters(lab, folders)
    fill(lab)
    assert sorted(listing(lab)) == KEYS


def test_a_listing_does_not_go_on_after_a_power_cut(lab):
    """The pages that it has may lack keys whose removal is then discarded."""
    fill(lab)
    cursor, _ = page(lab, 5, 0)
    sources = [Client([lab.address(5)], patience=10), Reader(lab.node(5)["table"], patience=10)]
    begun = [source.keys("position:") for source in sources]
    assert all(next(keys) for keys in begun)
    lab.run("kill", "voters")
    lab.run("start", "voters")
    lab.converge(eventually(lambda: lab.client().call("PUT", "reopened", 1)))
    for source, keys in zip(sources, begun):
        with source, pytest.raises(Refused, match="bad_cursor"):
            list(keys)
    assert_refuses(lab, cursor)
    assert sorted(listing(lab)) == KEYS


def test_c_and_java_are_refused_a_cursor_from_before_a_power_cut(lab, tmp_path):
    """Both call the C++ client and reader."""
    sources = ROOT / "testing/cluster/clients"
    run("cc", "-I", ROOT / "include", "-o", tmp_path / "cursors", sources / "cursors.c",
        "-L", TIDECAST.parent, "-ltidecast_c")
    run("javac", "-cp", JNA, "-sourcepath", ROOT / "clients/java", "-d", tmp_path, sources / "Cursors.java")
    fill(lab)
    where = (lab.address(5), lab.node(5)["table"], *divmod(int(page(lab, 5, 0)[0]), 10**20))

    def fates():
        programs = [[tmp_path / "cursors"], ["java", "-cp", f"{JNA}:{tmp_path}", "Cursors"]]
        return [run(*program, *where, env=WITH_LIBRARY).stdout.splitlines() for program in programs]

    assert fates() == [["served"] * 2] * 2
    lab.run("kill", "voters")
    lab.run("start", "voters")
    lab.converge(eventually(lambda: lab.client().call("PUT", "reopened", 1)))
    assert fates() == [["bad_cursor 0"] * 2] * 2
