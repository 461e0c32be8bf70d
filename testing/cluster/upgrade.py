"""The changelog's upgrade from 0.8.0, whose program $OLDER_TIDECAST names. scripts/try-upgrade runs this."""
import os
import re
import shutil
from functools import partial
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, VOTERS, Cluster, LocalReader, first_served
from deployed import NEVER_HELD, NOBODY, Deployed
from harness import TIDECAST, eventually, run, tidecast
from load import Load
from operating import BRISK
from resp_client import ReplyError
from test_archive import Archiver
from test_commands import refusal

OLDER = Path(os.environ["OLDER_TIDECAST"])


class Rollout(Cluster):
    """Each release runs its own lab, on the same folders, table files and ports."""

    def __init__(self, new_lab, folder):
        self._new_lab, self._folder = new_lab, folder
        # Below the ports that the kernel hands out, and apart from those of other workers.
        self._port = 20000 + os.getpid() % 1000 * 10
        self.bring_up(OLDER)

    def bring_up(self, program, *options):
        self.lab = self._new_lab(self._folder / "lab", program=[program])
        self.lab.up(6, "--port", self._port, "--tables", self._folder / "tables", *options,
                    settings={**SMALL_BUFFER, **BRISK, "storage.checkpoint_after": "4MiB"})
        if not options:
            super().__init__(self.lab)

    def take_down(self, verb="stop"):
        self.run(verb, "all")
        self.lab.down()

    def upgrade(self, verb="stop"):
        self.take_down(verb)
        for node in range(7):
            Path(self.entries[node]["table"]).unlink(missing_ok=True)
        self.bring_up(TIDECAST)
        assert set(self.counts("version").values()) == {tidecast("--version").stdout.strip()}


@pytest.fixture
def cluster(new_lab, tmp_path):
    return Rollout(new_lab, tmp_path)


def older(*words, **options):
    return tidecast(*words, program=[OLDER], **options)


class OlderLoad(Load):
    """It began before there were layouts, so it sends a refused write again until its count has one."""

    def _declare(self, client):
        pass

    def _take_reply(self, reply):
        return b"layout" not in reply and super()._take_reply(reply)


def adopt_count(lab):
    """It stands still until it has a layout. ADOPT must take it, unless it happens to read as digits."""
    count = eventually(lambda: lab.client().call("READ", "count"))[1]
    if re.fullmatch(rb"[-+]?\d[\d.,]*", count.strip(b"\0 \r\n")):
        assert "suspects" in refusal(lab.client(patience=30), "LAYOUT", "ADOPT", "count", "INT")
        eventually(lambda: lab.client().call("LAYOUTAFTER", 0, "ACCEPT", "count", "INT"))
    else:
        eventually(lambda: lab.client().declare("ADOPT count INT"))


@pytest.mark.parametrize("verb", ["stop", "kill"])
def test_no_write_is_lost_or_doubled(cluster, verb):
    with OlderLoad(cluster, sizes=(10_000, 30_000)) as load:
        eventually(lambda: all(cluster.counts("checkpoints", VOTERS).values()))
        cluster.upgrade(verb)
        adopt_count(cluster.lab)
        load.await_writes(100)
        cluster.run("wipe", "4,6")
        cluster.run("start", "4,6")
        cluster.await_serving()
        load.await_reads()
    assert len(set(cluster.counts("cluster_id").values())) == 1
    assert cluster.total("malformed_frames") == cluster.total("hash_mismatches") == 0


def test_a_restored_clusters_write_gets_its_outcome_when_it_is_sent_again(cluster, tmp_path):
    cluster.lab.converge(cluster.lab.client().call("PUT", "k", "v"))
    older("backup", "--server", cluster.lab.address(5), tmp_path / "backup")
    cluster.take_down()
    for node in range(7):
        Path(cluster.entries[node]["table"]).unlink(missing_ok=True)
        shutil.rmtree(tmp_path / f"lab/node-{node}", ignore_errors=True)
    for node in VOTERS:
        older("restore", tmp_path / "backup", "--data", cluster.entries[node]["data"])
    cluster.bring_up(OLDER)
    claim = cluster.lab.client().call("CLAIM", "desk")
    assert claim >= 2**49

    own = cluster.lab.client().own(claim)
    write = ("WRITE", "ONCE", "desk", 1, "CLAIM", own, "UNCHANGED", "k", own, "PUT", "other", "v")
    first = cluster.lab.client().call(*write)
    cluster.upgrade()
    client = cluster.lab.client()
    assert client.call(*write) == first
    assert client.call("LASTONCE", "desk") == 1


def test_a_claim_that_is_sent_again_takes_no_name_that_was_released_before_the_upgrade(cluster):
    call = cluster.lab.client().call
    claim = ("CLAIM", "desk", 0, 111, call("PUT", "k", "v"))
    call("RELEASE", "desk", call("CLAIM", "desk", call(*claim), 222))
    cluster.upgrade()
    with pytest.raises(ReplyError, match="^OUTDATED [0-9]+ unknown"):
        cluster.lab.client().call(*claim)


def test_the_way_back_is_a_backup_since_the_older_release_refuses_the_folders(cluster, tmp_path):
    lab = cluster.lab
    lab.converge(lab.client().call("PUT", "k", "before"))
    older("backup", "--server", lab.address(5), tmp_path / "old.backup")
    cluster.upgrade()
    lab = cluster.lab
    lab.converge(lab.client().call("PUT", "k", "after"))
    tidecast("backup", "--server", lab.address(5), tmp_path / "new.backup")
    assert "format version 7" in older("inspect", tmp_path / "new.backup", check=False).stderr

    cluster.take_down()
    folders = [Path(cluster.entries[node]["data"]) for node in VOTERS]
    files = {file: file.read_bytes() for file in folders[0].iterdir()}
    cluster.bring_up(OLDER, "--no-wait")
    eventually(lambda: all("has format version 7" in lab.log(node) for node in VOTERS))
    assert files == {file: file.read_bytes() for file in folders[0].iterdir()}

    cluster.lab.down()
    for folder in folders:
        shutil.rmtree(folder)
        older("restore", tmp_path / "old.backup", "--data", folder)
    cluster.bring_up(OLDER)
    assert cluster.lab.read(5, "k")[1] == b"before"


def test_the_way_back_works_after_every_step_of_the_upgrade(monkeypatch, tmp_path):
    def use(program):
        for process in hosts.processes.values():
            process.terminate()
        for node, process in hosts.processes.items():
            process.wait()
            hosts.data(node).with_name("table").unlink(missing_ok=True)
        shutil.copy(program, hosts.program)
        monkeypatch.setattr("deployed.TIDECAST", program)
        monkeypatch.setattr("deployed.tidecast", partial(tidecast, program=[program]))

    def configure(*options):
        hosts.configure(*options)
        for node in hosts.nodes:
            hosts.copy_files(node, "*")

    def start_and_read():
        for node in hosts.nodes:
            hosts.start(node)
        return eventually(lambda: hosts.client(5).call("READ", "k"))[1]

    def put(value):
        eventually(lambda: any(isinstance(hosts.client(node).pipeline([("PUT", "k", value)])[0], int)
                               for node in VOTERS))
        eventually(lambda: hosts.client(5).call("READ", "k")[1] == value)

    with Deployed() as hosts:
        use(OLDER)
        monkeypatch.setattr("deployed.NEVER_HELD", "")  # That release has no such setting.
        hosts.deploy()
        put(b"before")
        hosts.command("backup", tmp_path / "backup", "--server", f"{hosts.ip(5)}:7400")
        cluster_id = hosts.id()
        shutil.copytree(hosts.site, tmp_path / "site", symlinks=True)
        common = hosts.folder / "common.toml"
        older_settings = common.read_text()
        use(TIDECAST)
        common.write_text(NEVER_HELD + older_settings)
        shutil.rmtree(hosts.data(2))  # A disk that is lost meanwhile stops nothing.
        configure("--cluster", cluster_id)
        assert start_and_read() == b"before"
        put(b"after")

        use(OLDER)
        for node in VOTERS:
            hosts.data(node).rename(hosts.data(node).with_name("newer"))
            older("restore", tmp_path / "backup", "--data", hosts.data(node))
            run("chown", "-R", NOBODY, hosts.data(node))
        hosts.data(5).with_name("cluster").unlink()
        shutil.rmtree(hosts.site)
        shutil.move(tmp_path / "site", hosts.site)
        common.write_text(older_settings)
        for node in hosts.nodes:
            hosts.copy_files(node, "*")
        for node in VOTERS:
            hosts.start(node)
        configure("--cluster", hosts.id())
        hosts.start(5)
        assert eventually(lambda: hosts.client(5).call("READ", "k"))[1] == b"before"


def test_the_older_release_s_files_and_commands_work_on_this_one(cluster, tmp_path):
    server = ("--server", cluster.lab.address(5))
    older("import", "-", "--rows", 1, *server, input="key,value\nk,old\n")
    cluster.lab.converge()
    older("backup", *server, tmp_path / "backup")
    older("export", *server, tmp_path / "book.csv")
    cluster.upgrade()
    eventually(lambda: cluster.lab.client().call("PUT", "k", "new"))
    tidecast("import", *server, tmp_path / "book.csv", "--restart")
    cluster.lab.converge()
    assert cluster.lab.read(5, "k")[1] == b"old"
    assert tidecast("changes", "--from", 1, *server).stdout.count('"k"') == 3
    assert "Primary  node" in older("status", *server).stdout
    tidecast("restore", tmp_path / "backup", "--data", tmp_path / "restored")


def test_an_import_that_was_left_unfinished_refuses_missing_keys_until_it_is_resumed(cluster):
    older("import", "-", "--rows", 2, "--rate", 1, "--server", cluster.lab.address(5),
          input="key,value\nk,old\n", check=False)
    cluster.lab.converge()
    assert cluster.lab.read(5, "tidecast:import")[1].startswith(b"loading")
    cluster.upgrade()
    client = cluster.lab.client()
    with pytest.raises(ReplyError, match="STALE importing"):
        client.call("READ", "missing")
    cluster.lab.converge(client.call("PUT", "k", "later"))
    tidecast("import", "-", "--rows", 2, "--server", cluster.lab.address(5),
             input="key,value\nk,old\nlast,row\n")
    assert client.call("READ", "k", "last", "missing")[1:] == [b"later", b"row", None]


def test_an_archive_goes_on_through_the_upgrade(cluster, tmp_path):
    archive, backup, restored = tmp_path / "archive", tmp_path / "backup", tmp_path / "restored"
    with Archiver(cluster.lab, archive, program=OLDER) as archiver:
        cluster.lab.converge(cluster.lab.client().call("PUT", "k", "backed up"))
        older("backup", "--server", cluster.lab.address(5), backup)
        archiver.reach(cluster.lab.client().call("PUT", "old", "archived"))
    cluster.lab.client().call("PUT", "old", "not yet archived")
    cluster.upgrade()
    with Archiver(cluster.lab, archive) as archiver:
        last = eventually(lambda: cluster.lab.client().call("PUT", "k", "new"))
        state_hash = cluster.lab.converge(last)[1]
        archiver.reach(last)
    tidecast("restore", backup, "--data", restored, "--log", archive)
    assert state_hash.decode() in tidecast("inspect", restored).stdout
    assert "format version 7" in older("inspect", archive, check=False).stderr


def test_an_older_local_reader_follows_its_node_or_refuses(cluster):
    table = cluster.entries[6]["table"]
    with LocalReader(table, beside=OLDER) as reader:
        cluster.lab.converge(cluster.lab.client().call("PUT", "k", "before"))
        assert first_served(reader, "k") == b"before"
        cluster.upgrade()
        cluster.lab.converge(eventually(lambda: cluster.lab.client().call("PUT", "k", "after")))

        opening = run(OLDER.with_name("test_reader"), table, input="", check=False)
        if opening.returncode == 0:
            assert first_served(reader, "k") == b"after"
        else:
            assert "this reader knows only format" in opening.stderr
            refusal = reader.read("k")
            assert isinstance(refusal, ReplyError) and refusal.code == "STALE"
