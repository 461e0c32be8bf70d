"""This release beside the next one that scripts/next-release builds, as guide/upgrade.md has them."""
import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, VOTERS, Cluster, LocalReader, first_served
from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from load import Load, count_of
from operating import BRISK, status
from resp_client import ReplyError
from test_archive import Archiver
from test_old_copies import copy_folders, put_back
from test_power_cut import disk  # noqa: F401 (a fixture)
from test_restore import lose_voters
from test_sites import PROMOTE, put_at_both, refusal, site, start_sites  # noqa: F401 (a fixture)
from tidecast import Reader

THIS = TIDECAST
NEXT = Path(os.environ.get("TIDECAST_NEXT", TIDECAST.parent / "next-release/build/tidecast"))
FORMAT = {THIS: 7, NEXT: 8}
SETTINGS = {**BRISK, **SMALL_BUFFER, **SMALL_LOG}


@pytest.fixture(autouse=True)
def next_release_is_built():
    assert NEXT.exists(), "run scripts/next-release first"


class Rolling(Cluster):
    def install(self, program, nodes=None, load=None, verb="stop"):
        """One at a time, and voter 0 last. The load's writes and reads must go on while each is down."""
        for node in reversed(self.nodes) if nodes is None else nodes:
            self.run(verb, node)
            if load:
                load.await_writes(5)
                load.await_reads([other for other in self.nodes if other != node][-1:])
            self.run("start", node, "--program", program)
            eventually(lambda: self.info(node)["current"])
            assert self.info(node)["newest_format"] == FORMAT[program]

    def install_at_once(self, program):
        """It is quicker, for a test that is about what follows."""
        self.run("stop", "all")
        self.run("start", "all", "--program", program)
        eventually(lambda: all(self.counts("current").values()))

    def await_primary(self, among=VOTERS):
        """Also at a warm site, and while a voter is down."""
        def leading():
            for voter in among:
                with suppress(ConnectionError):
                    if {"role": "primary", "current": 1}.items() <= self.info(voter).items():
                        return [voter]

        return eventually(leading)[0]

    def lead(self, voter):
        eventually(lambda: self.call(self.await_primary(), "HANDOVER", voter) == voter)
        self.await_primary([voter])

    def finishing(self, *options):
        return [NEXT, "upgrade", "finish", "--server", self.lab.address(self.await_primary()), *options]

    def obstacle(self, *options):
        """Why `upgrade finish` refuses, or nothing if it succeeds."""
        result = tidecast(program=self.finishing(*options), check=False)
        assert (result.returncode, bool(result.stderr)) in [(0, False), (1, True)], result
        return result.stderr

    def is_refused_for(self, reason):
        obstacle = self.obstacle()
        assert obstacle and self.formats() == {7}
        return reason in obstacle

    def finish(self, *options):
        # On busy cores a report may be late, or a voter may not be confirming.
        eventually(lambda: not self.obstacle(*options))

    def formats(self):
        running = [node["node"] for node in self.lab.status()["nodes"] if node["up"]]
        return set(self.counts("format", running).values())

    def assert_all_was_understood(self):
        for name in ("malformed_frames", "other_version_frames", "hash_mismatches"):
            assert self.total(name) == 0, name

    def warnings(self):
        return " ".join(status(self.lab, self.await_primary())["warnings"])


@pytest.fixture
def cluster(start_lab):
    return Rolling(start_lab(6, settings=SETTINGS))


def failure_of(program, *words):
    result = tidecast(*words, program=[program], check=False)
    assert result.returncode == 1, result
    return result.stderr


def contents(folder):
    return {file.name: file.read_bytes() for file in Path(folder).iterdir()}


@pytest.mark.parametrize("verb", ["stop", "kill"])
def test_a_loaded_cluster_rolls_forward_back_and_forward_and_finishes(start_lab, verb):
    cluster = Rolling(start_lab(5, settings=SETTINGS))
    with Load(cluster, sizes=(0, 4000)) as load:
        for program in (NEXT, THIS, NEXT):
            cluster.install(program, load=load, verb=verb)
            assert cluster.formats() == {7}
        cluster.finish()
        eventually(lambda: cluster.formats() == {8})
        load.await_writes()
        load.await_reads()
        cluster.install(NEXT, [5, cluster.await_primary()], load, verb)
    cluster.assert_all_was_understood()


@pytest.mark.parametrize("most, other", [(THIS, NEXT), (NEXT, THIS)], ids=["this", "next"])
def test_each_release_leads_and_donates_to_the_other(cluster, most, other, tmp_path):
    if most == NEXT:
        cluster.install_at_once(NEXT)
    with Load(cluster, sizes=(10_000, 30_000)) as load:
        eventually(lambda: min(cluster.counts("oldest_logged_seq", VOTERS).values()) > 1)
        load.allow(0)
        for node in (6, 4):
            cluster.install(other, [node], verb="wipe")
            assert cluster.info(node)["snapshot_catchups"] > 0
            if node == 6:  # Or it might be the next donor.
                cluster.install(most, [node])
        load.allow()
        for voter in (4, 1):
            cluster.lead(voter)
            load.await_writes()
            load.await_reads()
    tidecast("backup", tmp_path / "backup", "--server", cluster.lab.address(5), program=[most])
    tidecast("restore", tmp_path / "backup", "--data", tmp_path / "restored", program=[most])
    for stored in ("backup", "restored"):
        assert "no damage found" in tidecast("inspect", tmp_path / stored, program=[other]).stdout
    cluster.assert_all_was_understood()


def test_finishing_waits_for_every_voter_replica_and_archiver(cluster, tmp_path):
    lab, archive = cluster.lab, tmp_path / "archive"
    assert "format 7 already" in tidecast("upgrade", "finish", "--server", lab.address(0)).stdout
    eventually(lambda: cluster.is_refused_for("Nodes 0-6: the release runs only format 7"))
    with Archiver(lab, archive) as archiver:
        cluster.install(NEXT, [6, 4, 3, 2, 1])
        cluster.lead(0)
        eventually(lambda: cluster.is_refused_for("Nodes 0,5: the release runs only format 7"))
        eventually(lambda: "5 of 7 nodes run" in tidecast("status", "--server", lab.address(0)).stdout)
        assert "needs all five voters" in cluster.obstacle("--without", "0,5")
        cluster.install(NEXT, [5, 0])
        archiver.reach(eventually(lambda: lab.client().call("PUT", "k", "before")))
        eventually(lambda: cluster.is_refused_for("an archiver or a warm copy at 127.0.0.1"))
    with Archiver(lab, archive, program=NEXT) as archiver:
        for node in ((cluster.await_primary() + 1) % 5, 6):
            cluster.run("kill", node)
            eventually(lambda: cluster.is_refused_for(f"Node {node}: not heard"))
            cluster.install(NEXT, [node])
        cluster.run("kill", 6)
        cluster.finish("--without", "6")
        assert not cluster.obstacle()  # Again.
        archiver.reach(eventually(lambda: lab.client().call("PUT", "k", "after")))
    assert "after" in tidecast("changes", "--log", archive, "--from", 1, program=[NEXT]).stdout


def test_this_release_refuses_all_that_has_the_next_format_and_harms_none_of_it(cluster, tmp_path):
    lab, archive = cluster.lab, tmp_path / "archive"
    lab.may_fail.update({4, 6})
    cluster.install_at_once(NEXT)
    cluster.install(THIS, [6])
    cluster.lead(0)
    with Archiver(lab, archive, program=NEXT) as archiver:
        cluster.finish("--without", "6")
        archiver.reach(number := eventually(lambda: lab.client().call("PUT", "k", "after")))
    assert "after" in str(lab.read(4, "k", after=number))

    # A replica that was left out stops at the first record. If it misses that, it is as after its restart.
    eventually(lambda: "its log has format version 8" in lab.log(6) or "They have format 8" in lab.log(6))
    cluster.run("kill", 6)
    cluster.run("start", 6)
    eventually(lambda: "They have format 8" in lab.log(6))
    eventually(lambda: "Node 6: last ran a release that lacks the cluster's format 8" in cluster.warnings())
    assert cluster.refuses(6)

    cluster.run("stop", 4)
    folder = cluster.entries[4]["data"]
    tidecast("backup", tmp_path / "backup", "--server", lab.address(5), program=[NEXT])
    before = contents(folder), contents(archive)
    cluster.run("start", 4, "--program", THIS, check=False)
    eventually(lambda: lab.node(4)["ended"] == "exit 1")
    refusals = [
        lab.log(4).splitlines()[-1],
        failure_of(THIS, "inspect", folder),
        failure_of(THIS, "inspect", tmp_path / "backup"),
        failure_of(THIS, "restore", tmp_path / "backup", "--data", tmp_path / "restored"),
        failure_of(THIS, "backup", tmp_path / "another", "--server", lab.address(5)),
        failure_of(THIS, "changes", "--log", archive, "--from", 1),
        failure_of(THIS, "changes", "--server", lab.address(5), "--from", 1),
        failure_of(THIS, "archive", archive, "--server", lab.address(5)),
        failure_of(THIS, "archive", tmp_path / "new-archive", "--server", lab.address(5))]
    assert [text for text in refusals if "install the later release" not in text or "damage" in text] == []
    assert (contents(folder), contents(archive)) == before

    cluster.install(NEXT, [4, 6])
    lab.converge(number)


def test_this_release_leaves_a_folder_alone_whose_log_ends_with_the_upgrade(cluster):
    cluster.lab.may_fail.add(4)
    cluster.install_at_once(NEXT)
    cluster.finish()
    folder = cluster.entries[4]["data"]

    def is_stopped_with_the_upgrade():
        cluster.run("stop", 4)
        if "format version 8" in tidecast("inspect", folder, check=False).stderr:
            return True
        cluster.run("start", 4)

    eventually(is_stopped_with_the_upgrade)
    before = contents(folder)
    cluster.run("start", 4, "--program", THIS, check=False)
    eventually(lambda: cluster.lab.node(4)["ended"] == "exit 1")
    assert [name for name, held in contents(folder).items() if held != before.get(name)] == []


@pytest.mark.parametrize("voters", [THIS, NEXT], ids=["this", "next"])
def test_a_kept_table_brings_no_later_format_into_a_restored_cluster(cluster, voters, tmp_path):
    lab = cluster.lab
    cluster.install_at_once(NEXT)
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "before")))
    eventually(lambda: tidecast("backup", tmp_path / "backup", "--server", lab.address(5),
                                check=False).returncode == 0)
    cluster.finish()
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "after")))

    cluster.run("stop", "replicas")
    first, *others = lose_voters(lab, tmp_path / "aside")
    tidecast("restore", tmp_path / "backup", "--data", first, program=[voters])
    for folder in others:
        tidecast("init", "--data", folder, program=[voters])
    cluster.run("start", "voters", "--program", voters)
    for replica, program in ((6, NEXT), (5, THIS)):
        Path(cluster.entries[replica]["table"] + ".cluster").unlink()
        cluster.run("start", replica, "--program", program)
        eventually(lambda: lab.log(replica).count("is a member of cluster") == 3)
        assert cluster.formats() == {7}
        assert lab.read(replica, "k")[1] == b"before"
    assert "the kept table is another cluster's" in lab.log(6)
    cluster.assert_all_was_understood()


def put_back_to_before_the_upgrade(cluster, voters, tmp_path):
    """The first few voters. They are then stopped, and lack the last write."""
    lab = cluster.lab
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "before")))
    cluster.run("stop", "all")
    copies = copy_folders(lab, voters, tmp_path)
    cluster.run("start", "all", "--program", NEXT)
    cluster.await_serving()
    cluster.finish()
    for value in ("after", "last"):  # A node hears that a write is acknowledged by the time of the next.
        lab.converge(eventually(lambda: lab.client().call("PUT", "k", value)))
    cluster.run("kill", f"0-{voters[-1]}")
    put_back(lab, copies)
    eventually(lambda: not any(cluster.counts("serving", cluster.nodes[len(voters):]).values()))


def test_a_witness_stops_voters_that_were_all_put_back_to_before_the_upgrade(cluster, tmp_path):
    put_back_to_before_the_upgrade(cluster, VOTERS, tmp_path)
    cluster.run("start", "voters", "--program", THIS)

    def outcome():
        if any(cluster.counts("serving", VOTERS).values()):
            return "served"
        return any("all the voters lack" in cluster.lab.log(voter) for voter in VOTERS) and "stopped"

    assert eventually(outcome) == "stopped"


def test_a_witness_that_missed_the_election_of_such_voters_is_named(cluster, tmp_path):
    put_back_to_before_the_upgrade(cluster, VOTERS, tmp_path)
    cluster.run("partition", "replicas")
    cluster.run("start", "voters", "--program", THIS)
    cluster.run("wait", "voters")
    cluster.run("heal")
    eventually(lambda: "it knows of acknowledged records" in cluster.warnings())
    assert not any(cluster.counts("serving", cluster.replicas).values())


def test_a_local_reader_of_the_other_release_says_so_and_falls_back(cluster):
    lab, table = cluster.lab, cluster.entries[6]["table"]

    def reason(reader):
        reply = reader.read("count")
        return isinstance(reply, ReplyError) and str(reply).split()[1]

    def open_reader():
        return Reader(table, servers=[lab.address(5)], fallback_timeout=30)

    def is_current(reader):
        acknowledged = len(load.numbers)
        cluster.outlast_the_bound()
        return count_of(reader.read("count").values[0]) >= acknowledged

    with (Load(cluster) as load, LocalReader(table, THIS) as this, LocalReader(table, NEXT) as following):
        readers = [open_reader()]
        for program, served, refused in ((NEXT, following, this), (THIS, this, following)):
            cluster.install(program, [6], load)
            eventually(lambda: reason(refused) == "other_format")
            assert first_served(served, "count")
            readers.append(open_reader())
            assert all(map(is_current, readers))


@pytest.mark.parametrize("step", ["mixed", "now needs format 8", "now writes format 8"])
def test_a_power_cut_at_each_step_loses_nothing(disk, start_lab, step):  # noqa: F811
    cluster = Rolling(lab := start_lab(5, "--data", disk.folder, "--machine-faults", settings=SETTINGS))

    def cut_power(*options):
        cluster.run("kill", "all")
        disk.cut_power()
        cluster.run("disk", "voters", "--sync-delay", 0, check=False)
        cluster.run("start", "all", *options)
        load.await_writes()
        cluster.await_serving()

    with Load(cluster, sizes=(0, 4000)) as load:
        if step == "mixed":
            cluster.install(NEXT, [5, 4, 3])
            cut_power()
            cluster.lead(4)
            cut_power("--program", NEXT)
            cut_power("--program", THIS)
            assert cluster.formats() == {7}
            return
        cluster.install_at_once(NEXT)
        cluster.run("disk", "voters", "--sync-delay", "150ms")  # So that the cut falls before the next step.
        logs = [lab.dir / f"node-{voter}/log" for voter in VOTERS]
        tries = []

        def has_reached_it():
            if not tries or tries[-1].poll() is not None:
                tries.append(subprocess.Popen(cluster.finishing(), stderr=subprocess.DEVNULL))
            return any(step in log.read_text() for log in logs)

        eventually(has_reached_it)
        cut_power()
        tries[-1].wait()
        if "writes" not in step:  # Otherwise the first record was acknowledged, and no order is needed.
            cluster.finish()
        eventually(lambda: cluster.formats() == {8})
        cut_power()
        assert cluster.formats() == {8}
    cluster.assert_all_was_understood()


def test_a_cluster_that_the_next_release_founds_needs_no_finishing(cluster):
    cluster.run("wipe", "all")
    for voter in VOTERS:
        tidecast("init", "--data", cluster.entries[voter]["data"], program=[NEXT])
    cluster.run("start", "all", "--program", NEXT)
    eventually(lambda: cluster.formats() == {8})
    cluster.lab.converge(eventually(lambda: cluster.lab.client().call("PUT", "k", "v")))


class PatientLoad(Load):
    """After a power cut, a paired site is closed until it hears the other."""

    def _take_reply(self, reply):
        return not reply.startswith(b"-NOTLIVE held") and super()._take_reply(reply)


def order(cluster, *words):
    eventually(lambda: site(cluster.lab, *words, check=False).returncode == 0)


@NEEDS_ROOT
def test_two_sites_roll_forward_back_and_forward_and_the_warm_one_finishes_first(start_sites):  # noqa: F811
    live, warm = map(Rolling, start_sites(settings=BRISK)[:2])
    with Load(live, rate=100, watch=[4, 5]) as load:
        for step in (lambda: warm.install(NEXT), lambda: live.install(NEXT, load=load),
                     lambda: warm.install_at_once(THIS)):
            step()
            put_at_both(live.lab, "marker", os.urandom(8))
        eventually(lambda: live.is_refused_for("its partner has format 7, and must finish first"))
        warm.install_at_once(NEXT)
        warm.finish()
        eventually(lambda: "first run `tidecast upgrade finish` here" in refusal(live.lab, "switch"))
        live.finish()
        load.await_writes()
    number = put_at_both(live.lab, "marker")
    assert warm.lab.converge(number) == live.lab.converge(number)
    order(live, "switch")
    number = put_at_both(warm.lab, "marker", "switched")
    assert warm.lab.converge(number) == live.lab.converge(number)
    assert live.formats() == warm.formats() == {8}


@NEEDS_ROOT
def test_two_sites_lose_their_power_at_each_step(start_sites):  # noqa: F811
    live, warm = map(Rolling, start_sites("--memory-disks", "256MiB", "--power-cuts", settings=BRISK)[:2])

    def cut_power(upgraded=None):
        for each in (live, warm):
            each.run("power", "off")
        for each in (live, warm):
            if upgraded:
                each.run("start", upgraded, "--program", NEXT)
            each.run("power", "on")
        load.await_writes()
        put_at_both(live.lab, "marker", os.urandom(8))

    with PatientLoad(live, rate=100, watch=[4, 5]) as load:
        for nodes in ("3-5", "0-2"):
            cut_power(nodes)
        for each in (warm, live):
            each.finish()
            cut_power()
            eventually(lambda: each.formats() == {8})
    number = put_at_both(live.lab, "marker")
    assert warm.lab.converge(number) == live.lab.converge(number)


@NEEDS_ROOT
def test_a_warm_site_that_has_finished_is_promoted(start_sites):  # noqa: F811
    live, warm = map(Rolling, start_sites(settings=BRISK)[:2])
    warm.install_at_once(NEXT)
    warm.finish()
    put_at_both(live.lab, "k", "kept")
    live.run("power", "off")
    order(warm, *PROMOTE)
    number = eventually(lambda: warm.lab.client().call("PUT", "other", "v"))
    assert warm.lab.read(5, "k", after=number)[1] == b"kept"


@NEEDS_ROOT
def test_an_unpaired_copy_takes_no_record_of_the_next_format_until_it_finishes(start_sites):  # noqa: F811
    *labs, link = start_sites(strict=None, settings=BRISK)
    live, warm = map(Rolling, labs)
    link("cut")
    warm.run("stop", "all")
    live.install_at_once(NEXT)
    live.finish()
    number = eventually(lambda: live.lab.client().call("PUT", "k", "v"))
    link("heal")
    warm.run("start", "all", "--program", NEXT)
    eventually(lambda: "takes only format 7" in live.warnings())
    eventually(lambda: "run `tidecast upgrade finish` there" in refusal(live.lab, "pair", "--strict", "no"))
    assert max(warm.counts("newest_logged_seq").values()) < number
    warm.finish()
    assert warm.lab.converge(number) == live.lab.converge(number)
