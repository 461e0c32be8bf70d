"""Torn, damaged, full and hung disks under a running cluster."""
import os
import re
import shutil
import struct
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster, names
from harness import NEEDS_ROOT, comes_true, eventually, open_bug, tidecast
from load import Load
from loop_disk import loop_disk
from operating import status
from resp_client import ReplyError
from test_restore import RECOVER_ALONE

BLOCK, SECTOR = 4096, 512
BLOCK_CONTENT = 8 * 504
BATCH_HEADER = 48
MIB = 1 << 20


def write_some(lab, count=20, size=10, keys=20):
    with lab.client() as client:
        return [client.call("PUT", f"key{i % keys}", os.urandom(size)) for i in range(count)][-1]


def batches(folder):
    """(segment, offset) of each batch of a log, in order, as src/io/disk/folder.md lays them
    out."""
    found = []
    for segment in sorted(Path(folder).glob("log-*")):
        data, offset = segment.read_bytes(), BLOCK
        while data[offset:offset + 8] == data[32:40]:
            found.append((segment, offset))
            size = int.from_bytes(data[offset + 32:offset + 35], "little")
            offset += (-(-(BATCH_HEADER + size) // BLOCK_CONTENT) + 1) * BLOCK
    return found


def flip_byte(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 0xff]), offset)


def ruin_batch(segment, offset):
    """Two bad blocks, which is more than a batch's parity makes up for."""
    flip_byte(segment, offset)
    flip_byte(segment, offset + BLOCK)


def tear_batch(segment, offset):
    """The same, but as a power cut leaves them, so that only other files can show that it was synced."""
    with open(segment, "r+b") as file:
        for byte in offset, offset + BLOCK:
            os.pwrite(file.fileno(), bytes(SECTOR), byte - byte % SECTOR)


def wait_until_serving(lab, number, after):
    assert lab.read(number, "key0", after=after)[0] >= after
    lab.converge(after)


def assert_refuses_to_start_until_emptied(lab, number, damaged, last):
    folder = Path(lab.node(number)["data"])
    checked = tidecast("inspect", folder, check=False)
    assert checked.returncode == 1 and damaged.name in checked.stderr
    lab.run("start", number, check=False)
    eventually(lambda: lab.node(number)["ended"] == "exit 1")
    assert f"{damaged.name} is damaged" in lab.log(number) and "empty folder" in lab.log(number)
    folder.rename(folder.with_name("damaged"))
    lab.run("start", number)
    wait_until_serving(lab, number, last)


def test_a_torn_tail_is_repaired(lab):
    last = write_some(lab)
    lab.converge(last)
    lab.run("kill", 2)
    folder = lab.node(2)["data"]
    segment, offset = batches(folder)[-1]
    (Path(folder) / "last-batch").write_bytes(b"")  # It names no batch that was being written.
    tear_batch(segment, offset + BATCH_HEADER)
    assert "torn" in tidecast("inspect", folder).stdout
    lab.run("start", 2)
    wait_until_serving(lab, 2, write_some(lab))
    lab.run("stop", 2)
    assert "torn" not in tidecast("inspect", folder).stdout


def damage_the_last_batch(lab, verb, is_power_cut=False, harm=tear_batch):
    lab.run("pause", "3,4")  # So voter 2 has synced all that is acknowledged.
    last = write_some(lab)
    lab.run("resume", "3,4")
    lab.run(verb, 2)
    folder = Path(lab.node(2)["data"])
    segment, offset = batches(folder)[-1]
    if is_power_cut:
        (folder / "last-batch").write_bytes(b"")  # Only its name is sure to be synced.
    elif verb == "kill":  # That may have cut short the sync of a later mark.
        offset, = struct.unpack_from("<Q", (folder / "last-batch").read_bytes(), 8)
        assert (segment, offset) in batches(folder)[-2:]
    harm(segment, offset + BATCH_HEADER)
    return segment, last


def test_damage_to_the_last_batch_of_a_clean_stop_stops_the_voter(lab):
    assert_refuses_to_start_until_emptied(lab, 2, *damage_the_last_batch(lab, "stop"))


def test_damage_to_a_synced_last_batch_is_found_after_a_crash(lab, tmp_path):
    tidecast("backup", "--server", lab.address(lab.primary()), tmp_path / "backup")
    segment, last = damage_the_last_batch(lab, "kill")
    for words in ([*RECOVER_ALONE, "--data"],
                  ["restore", tmp_path / "backup", "--data", tmp_path / "new", "--log"]):
        assert f"{segment.name} is damaged" in tidecast(*words, segment.parent, check=False).stderr
    assert_refuses_to_start_until_emptied(lab, 2, segment, last)


def test_so_it_is_if_the_note_of_that_batch_was_removed(lab):
    segment, last = damage_the_last_batch(lab, "kill")
    note = segment.with_name("last-batch")
    note.unlink()
    assert_refuses_to_start_until_emptied(lab, 2, note, last)


def test_one_bad_block_in_the_last_batch_costs_nothing_after_a_power_cut(lab):
    def end_of(report):
        return re.search("log ends at.*", report)[0]

    def flip_one(segment, offset):
        whole = tidecast("inspect", segment.parent).stdout
        flip_byte(segment, offset)
        found = tidecast("inspect", segment.parent).stdout
        assert end_of(found) == end_of(whole) and re.search(f"bad blocks in.*{segment.name}", found)

    segment, last = damage_the_last_batch(lab, "kill", is_power_cut=True, harm=flip_one)
    lab.run("start", 2)
    wait_until_serving(lab, 2, last)
    lab.run("stop", 2)
    assert "no damage found" in tidecast("inspect", segment.parent).stdout


def test_two_bad_blocks_in_a_synced_last_batch_are_found_after_a_power_cut(lab, tmp_path):
    tidecast("backup", "--server", lab.address(lab.primary()), tmp_path / "backup")
    segment, last = damage_the_last_batch(lab, "kill", is_power_cut=True, harm=ruin_batch)
    for words in ([*RECOVER_ALONE, "--data"],
                  ["restore", tmp_path / "backup", "--data", tmp_path / "new", "--log"]):
        assert f"{segment.name} is damaged" in tidecast(*words, segment.parent, check=False).stderr
    assert "was not torn" in tidecast("inspect", segment, check=False).stderr
    assert_refuses_to_start_until_emptied(lab, 2, segment, last)


def test_a_last_batch_that_is_erased_with_its_note_costs_one_bad_disk_and_no_write(lab):
    """Nothing tells this folder from a slightly older copy."""
    def erase(segment, offset):
        with open(segment, "r+b") as file:
            file.seek(offset - BATCH_HEADER)
            file.write(bytes(2 * BLOCK))

    segment, last = damage_the_last_batch(lab, "kill", is_power_cut=True, harm=erase)
    checked = tidecast("inspect", segment.parent, check=False)
    lab.run("start", 2)
    wait_until_serving(lab, 2, last)
    with open_bug("K904"):
        assert checked.returncode == 1


def test_damage_to_a_vote_is_survived_or_found_after_a_crash(lab):
    last = write_some(lab)
    lab.converge(last)
    lab.run("kill", 2)
    promise = Path(lab.node(2)["data"]) / "promise"
    whole, saved = tidecast("inspect", promise).stdout, promise.read_bytes()
    newer = max(BLOCK, 3 * BLOCK, key=lambda slot: struct.unpack_from("<Q", saved, slot))
    flip_byte(promise, newer + 8)
    assert tidecast("inspect", promise).stdout == whole
    flip_byte(promise, newer + BLOCK + 8)
    assert_refuses_to_start_until_emptied(lab, 2, promise, last)


def test_restarts_add_no_segments(lab):
    folder = Path(lab.node(2)["data"])
    for verb in ["stop", "kill"] * 4:
        wait_until_serving(lab, 2, eventually(lambda: write_some(lab, 1)))
        lab.run(verb, 2)
        lab.run("start", 2)
    # One more is allowed for a write that the voter had to take back.
    assert len({segment for segment, _ in batches(folder)}) <= 2


def test_a_cold_start_with_a_damaged_folder_is_told_the_way_on(lab):
    segment, last = damage_the_last_batch(lab, "stop")
    lab.run("kill", "voters")
    lab.run("start", "0,1,3,4")
    assert_refuses_to_start_until_emptied(lab, 2, segment, last)
    assert "or all are stopped and three others still have their own folders" in lab.log(2)


def test_damage_inside_the_log_stops_the_voter(lab):
    last = write_some(lab)
    folder = lab.node(2)["data"]
    eventually(lambda: write_some(lab) and len(batches(folder)) > 4)
    lab.run("kill", 2)
    segment, offset = batches(folder)[2]
    ruin_batch(segment, offset + BATCH_HEADER)
    assert_refuses_to_start_until_emptied(lab, 2, segment, last)


def test_damage_in_a_checkpoint_stops_the_voter(start_lab):
    lab = start_lab(4, settings=SMALL_LOG)
    last = write_some(lab, 30, 100_000)
    checkpoint = Path(lab.node(2)["data"]) / "checkpoint"
    eventually(checkpoint.exists)
    lab.run("kill", 2)
    flip_byte(checkpoint, checkpoint.stat().st_size // 2)
    assert_refuses_to_start_until_emptied(lab, 2, checkpoint, last)


def crc32c(data):
    crc = 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82f63b78 if crc & 1 else 0)
    return crc ^ 0xffffffff


@pytest.mark.parametrize("name", ["promise", "checkpoint", "log-*"])
def test_a_file_of_a_later_version_stops_the_voter_and_is_left_alone(start_lab, name):
    lab = start_lab(4, settings=SMALL_LOG)
    lab.may_fail.add(2)
    write_some(lab, 30, 100_000)
    folder = Path(lab.node(2)["data"])
    eventually((folder / "checkpoint").exists)
    lab.run("kill", 2)
    file = batches(folder)[-1][0] if name == "log-*" else folder / name
    contents = bytearray(file.read_bytes())
    struct.pack_into("<I", contents, 8, 8)
    struct.pack_into("<I", contents, BLOCK - 4, crc32c(contents[:BLOCK - 4]))
    file.write_bytes(contents)
    lab.run("start", 2, check=False)
    eventually(lambda: lab.node(2)["ended"] == "exit 1")
    assert f"{file.name} has format version 8" in lab.log(2)
    assert file.read_bytes() == contents


def test_a_checkpoint_neither_forks_nor_pauses_its_voter(start_lab):
    # A checkpoint is written at 32 MB/s, so one of this table lasts for over a second.
    cluster, voter = Cluster(start_lab(4, memory="64MiB", settings={**SMALL_LOG, **STEADY})), 0
    folder, pid = Path(cluster.entries[voter]["data"]), cluster.entries[voter]["pid"]

    def is_checkpointing():
        return any(folder.glob("checkpoint*.tmp"))

    # Few writes make few batches. The padding and parity of many would make a checkpoint due.
    with cluster.client(voter) as client:
        for i in range(200):
            keys = (f"filler{i}:{j}" for j in range(60))
            client.call("WRITE", *(word for key in keys for word in ("PUT", key, bytes(4000))))
    with Load(cluster, watch=[voter], via="local") as load:
        assert cluster.info(voter)["checkpoints"] == 0
        eventually(lambda: cluster.call(voter, "PUT", "large", os.urandom(MIB // 4)) and is_checkpointing())
        # On a busy machine pgrep can take as long as the checkpoint, so nothing waits for it meanwhile.
        with subprocess.Popen(["pgrep", "-l", "--parent", str(pid)], stdout=subprocess.PIPE) as children:
            writes, reads = load.progress_while(is_checkpointing)
            assert children.stdout.read().split()[1:] == [b"sentry"]
        assert writes > 0 and reads[voter] > 0
    eventually(lambda: cluster.info(voter)["checkpoints"] == 1)


def bytes_in(folder):
    """Files come and go while they are counted."""
    total = 0
    for file in Path(folder).iterdir():
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def test_disk_use_is_bounded_and_what_is_left_restarts_the_cluster(start_lab):
    lab = start_lab(4, settings=SMALL_LOG)
    folders = [node["data"] for node in lab.status()["nodes"]]
    for _ in range(50):
        last = write_some(lab, 20, 100_000)
        # R + 2A + 4S and eight segments, as docs/guide/deploy.md allows, with segments of 2 MiB.
        assert max(map(bytes_in, folders)) <= 6 * MIB + 4 * lab.info(0)["memory_used"] + 16 * MIB
    expected = lab.read(0, *(f"key{i}" for i in range(20)), after=last)[1:]
    for node in lab.status()["nodes"]:
        eventually(lambda: len(list(Path(node["data"]).glob("log-*"))) <= 12)  # Of 2 MiB, after 100 MB.
    lab.run("kill", "all")
    lab.run("start", "all")
    assert lab.read(3, *(f"key{i}" for i in range(20)), after=last)[1:] == expected
    lab.converge(last)


@pytest.fixture
def own_disk(new_lab, tmp_path):
    """A lab whose first primary has a small file system to itself, and that file system."""
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-0" / "data", "40M") as disk:
        lab.up(4, settings={"timers.sync_overdue": "2s"})
        assert lab.primary() == 0
        yield lab, disk.folder


@contextmanager
def frozen(mount_point):
    """Writes to this file system hang. It thaws when a pipe closes, so even if pytest is killed."""
    assert os.path.ismount(mount_point)
    script = 'fsfreeze --freeze "$0" && echo frozen && { read -r _; fsfreeze --unfreeze "$0"; }'
    with subprocess.Popen(["sh", "-c", script, mount_point], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          start_new_session=True) as holder:
        assert holder.stdout.readline() == b"frozen\n"
        yield


def fill_up(folder):
    """Plain writes would be refused while megabytes are still free."""
    with open(folder / "ballast", "wb") as ballast, pytest.raises(OSError):
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(folder).total)
    assert shutil.disk_usage(folder).free < 100 * BLOCK


def occupy(path, size):
    """Makes a file of that size. False if there is no room."""
    return subprocess.run(["fallocate", "--length", str(size), path], capture_output=True).returncode == 0


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_a_voter_outlives_a_full_disk_that_copies_on_write(new_lab, tmp_path, has_snapshot):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "300M", "btrfs") as disk:
        lab.up(4, settings=SMALL_LOG)
        write_some(lab, 200, 100_000)  # So that its segments are written again.
        if has_snapshot:
            subprocess.run(["btrfs", "subvolume", "snapshot", disk.folder, disk.folder / "copy"], check=True)
        for _ in range(4):
            subprocess.run("dd if=/dev/zero of=ballast bs=64k oflag=append conv=notrunc,fsync".split(),
                           cwd=disk.folder, capture_output=True)
            last = write_some(lab, 100, 9000)
        (disk.folder / "ballast").unlink()
        assert lab.node(4)["up"]
        wait_until_serving(lab, 4, last)
        lab.run("kill", names([node for node in range(4) if node != lab.primary()][:2]))
        lab.converge(eventually(lambda: write_some(lab)))


def test_a_voter_waits_for_room_for_a_snapshot(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "80M") as disk:
        lab.up(4, settings={**SMALL_LOG, **SMALL_BUFFER})
        lab.run("stop", 4)
        last = write_some(lab, 400, 100_000, keys=100)  # More than a start frees by removing its spares.
        eventually(lambda: all(int(lab.info(node)["oldest_logged_seq"]) > 10 for node in range(4)))
        fill_up(disk.folder)
        lab.run("start", 4)
        eventually(lambda: re.search("checkpoint-.*No space left", lab.log(4)))
        assert "its folder again" not in lab.log(4)
        lab.run("stop", 4)
        assert lab.node(4)["ended"] == "exit 0" and "stuck" not in lab.log(4)
        lab.run("start", 4)
        eventually(lambda: len(re.findall("checkpoint-.*No space left", lab.log(4))) > 1)
        (disk.folder / "ballast").unlink()
        wait_until_serving(lab, 4, last)


@pytest.fixture
def long_log(new_lab, tmp_path):
    """A lab and the disk of its voter 4. That holds 55 MB of log for a table of 2 MB, and has 4 MiB free. So
    it is large enough for two checkpoints of 25 MB, but not for one beside that log."""
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "200M") as disk:
        lab.up(4, memory="64MiB",
               settings={**SMALL_LOG, **SMALL_BUFFER, **STEADY, "storage.checkpoint_after": "60MiB"})
        for _ in range(55):
            last = write_some(lab, 10, 100_000)
            eventually(lambda: lab.read(4, "key0", after=last))
        assert occupy(disk.folder / "ballast", shutil.disk_usage(disk.folder).free - 4 * MIB)
        yield lab, disk.folder


def outgrow_the_room(lab):
    grown = write_some(lab, 250, 100_000, keys=250)
    eventually(lambda: write_some(lab, 50, 100_000)
               and all(int(lab.info(node)["oldest_logged_seq"]) > grown - 200 for node in range(4)))


def assert_voter_4_confirms(lab):
    eventually(lambda: "loaded a snapshot" in lab.log(4))
    lab.converge(eventually(lambda: write_some(lab)))
    assert "folded" in lab.log(4)
    lab.run("kill", "all")
    assert "no damage found" in tidecast("inspect", lab.node(4)["data"]).stdout
    lab.run("start", "all")  # No epoch opens without it.
    lab.converge(eventually(lambda: write_some(lab)))


def test_a_voter_makes_room_for_the_snapshot_of_a_table_that_has_grown(long_log):
    lab, _ = long_log
    lab.run("stop", 4)
    outgrow_the_room(lab)
    lab.run("stop", "0-3")
    lab.run("start", "all")
    assert_voter_4_confirms(lab)


@NEEDS_ROOT
def test_a_voter_folds_the_start_of_a_log_whose_end_has_no_room(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "240M") as disk:
        lab.up(4, memory="64MiB",
               settings={**SMALL_LOG, **SMALL_BUFFER, **STEADY, "storage.checkpoint_after": "60MiB"})
        for turn in range(55):
            with lab.client() as client:
                keys = [f"key{i + 10 * max(turn - 40, 0)}" for i in range(10)]  # 15 MB in the end.
                last = [client.call("PUT", key, os.urandom(100_000)) for key in keys][-1]
            eventually(lambda: lab.read(4, "key0", after=last))
        lab.run("stop", 4)
        assert occupy(disk.folder / "ballast", shutil.disk_usage(disk.folder).free - 4 * MIB)
        outgrow_the_room(lab)
        lab.run("start", 4)
        assert_voter_4_confirms(lab)
        assert "cannot be folded yet" in lab.log(4)


@NEEDS_ROOT
def test_a_voter_that_lags_goes_on_though_the_table_has_outgrown_its_disk(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "200M") as disk:
        lab.up(4, memory="64MiB", settings={**SMALL_LOG, **SMALL_BUFFER, **STEADY})
        lab.converge(write_some(lab))
        lab.run("stop", 4)
        assert occupy(disk.folder / "ballast", shutil.disk_usage(disk.folder).free - 4 * MIB)
        write_some(lab, 450, 100_000, keys=450)
        outgrow_the_room(lab)
        lab.run("start", 4)
        eventually(lambda: "loaded a snapshot" in lab.log(4) or "No space left" in lab.log(4))
        with open_bug("K998"):
            assert comes_true(lambda: "loaded a snapshot" in lab.log(4), 3)
        (disk.folder / "ballast").unlink()
        eventually(lambda: "loaded a snapshot" in lab.log(4))


def test_a_paused_log_makes_room_for_a_table_that_has_grown(long_log):
    lab, folder = long_log
    with frozen(folder):
        outgrow_the_room(lab)
        eventually(lambda: "cannot keep up" in lab.log(4))
    assert_voter_4_confirms(lab)


@NEEDS_ROOT
@pytest.mark.parametrize(("checkpoint_after", "grows"), [("2MiB", False), ("60MiB", False), ("60MiB", True)])
def test_a_folder_is_made_again_though_its_old_log_has_the_room(new_lab, tmp_path, checkpoint_after, grows):
    """With 60 MiB it has taken no checkpoint, so a start needs all of that log."""
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "200M") as disk:
        lab.up(4, "--machine-faults", memory="64MiB",
               settings={**STEADY, "storage.checkpoint_after": checkpoint_after})
        lab.converge(write_some(lab, 550, 100_000, keys=150))
        eventually(lambda: checkpoint_after == "60MiB" or int(lab.info(4)["checkpoints"]) > 1)
        lab.run("disk", 4, "--sync-delay", "2s")
        (disk.folder / "promise").unlink()
        eventually(lambda: any(disk.folder.glob("promise*")))  # By then its old spares have gone.
        eventually(lambda: occupy(disk.folder / "ballast", shutil.disk_usage(disk.folder).free - 4 * MIB))
        if grows:
            with frozen(disk.folder):
                write_some(lab, 300, 100_000, keys=300)
        lab.run("disk", 4, "--sync-delay", 0)
        eventually(lambda: "made again" in lab.log(4) or lab.log(4).count("checkpoint.tmp: No space") > 5)
        with open_bug("K260", shows=grows):
            assert "made again" in lab.log(4)


def test_a_full_disk_moves_the_primary_and_its_voter_carries_on_once_there_is_room(own_disk):
    lab, folder = own_disk
    fill_up(folder)
    client, acknowledged = lab.client(0), {}
    with pytest.raises(ReplyError):
        for i in range(1000):
            value = os.urandom(100_000)
            last = client.call("WRITE", "PUT", f"key{i}", i, "PUT", f"filler{i % 50}", value)
            acknowledged[f"key{i}"] = str(i).encode()
    assert "No space left on device" in lab.log(0)
    assert lab.primary() != 0
    for node in (0, 1):
        assert lab.read(node, *acknowledged, after=last)[1:] == list(acknowledged.values())
    (folder / "ballast").unlink()
    lab.run("kill", names([node for node in range(1, 5) if node != lab.primary()][:2]))
    lab.converge(eventually(lambda: write_some(lab)))


@NEEDS_ROOT
def test_equal_disks_that_cannot_hold_the_retained_log_go_on_taking_writes(start_lab):
    lab = start_lab(4, "--memory-disks", "48MiB", settings=STEADY)
    lab.converge(write_some(lab, 1000, 100_000))


def expect_to_outlast_the_ballast(lab, disk):
    """Node 4 runs out of room for a checkpoint, gets it back, and is then needed for a write."""
    for _ in range(6):
        write_some(lab, 100, 100_000)
    eventually(lambda: re.search("checkpoint.tmp: No space left", lab.log(4)))
    # Until a write has followed its seating, it counts as stopped, and two kills would make three.
    eventually(lambda: "seating a new incarnation of node 4" in lab.log(lab.primary()))
    write_some(lab, 1, 100_000)
    (disk.folder / "ballast").unlink()
    lab.run("kill", names([node for node in range(4) if node != lab.primary()][:2]))
    lab.converge(eventually(lambda: write_some(lab, 100, 100_000)))


@NEEDS_ROOT
def test_a_file_that_lies_on_a_small_disk_for_a_while_leaves_room_for_a_checkpoint(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "104M") as disk:
        lab.up(4, memory="64MiB", settings={**STEADY, "storage.checkpoint_after": "2MiB"})
        lab.converge(write_some(lab, 700, 65_000, keys=540))
        assert 2 * int(lab.info(4)["memory_used"]) + 16 * MIB < shutil.disk_usage(disk.folder).total
        lab.run("stop", 4)
        # Smaller than the table.
        assert occupy(disk.folder / "ballast", shutil.disk_usage(disk.folder).total - 64 * MIB)
        lab.run("start", 4)
        expect_to_outlast_the_ballast(lab, disk)


@NEEDS_ROOT
def test_a_passing_file_leaves_room_for_a_checkpoint_though_a_larger_one_stays(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "240M") as disk:
        lab.up(4, memory="64MiB", settings={**STEADY, "storage.checkpoint_after": "2MiB"})
        lab.converge(write_some(lab))
        assert occupy(disk.folder / "lasting", shutil.disk_usage(disk.folder).total - 90 * MIB)
        lab.converge(write_some(lab, 700, 65_000, keys=540))
        lab.run("stop", 4)  # It holds that room while it runs.
        assert occupy(disk.folder / "ballast", 24 * MIB)
        lab.run("start", 4)
        expect_to_outlast_the_ballast(lab, disk)


def restart_beside_ballast(lab, disk, keys_before, keys_after):
    """Another file leaves voter 4 only 10 MiB. Then 30 MB are written, and all five start again."""
    lab.up(4, memory="64MiB", settings={**STEADY, "storage.checkpoint_after": "2MiB"})
    lab.converge(write_some(lab, keys_before, 100_000, keys=keys_before))
    eventually(lambda: occupy(disk.folder / "ballast", shutil.disk_usage(disk.folder).free - 10 * MIB))
    write_some(lab, 300, 100_000, keys=keys_after)
    last = lab.client().call("PUT", "last", "kept")
    lab.run("kill", "all")
    lab.run("start", "all")
    return last


@NEEDS_ROOT
def test_no_other_file_takes_the_room_that_a_start_needs(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "200M") as disk:
        last = restart_beside_ballast(lab, disk, keys_before=300, keys_after=20)
        assert lab.read(0, "last", after=last)[1] == b"kept"


@NEEDS_ROOT
@pytest.mark.parametrize("remedy", ["room", "retirement", None])
def test_a_start_goes_on_after_a_voter_had_no_room_for_a_checkpoint(new_lab, tmp_path, remedy):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "200M") as disk:
        last = restart_beside_ballast(lab, disk, keys_before=20, keys_after=300)
        eventually(lambda: any("no room" in text for text in status(lab, 0)["warnings"]))
        if remedy == "room":
            (disk.folder / "ballast").unlink()
        elif remedy == "retirement":
            lab.run("kill", 4)
            # A killed voter passes for running for 30 probes, which take a minute with the labs' timers.
            retire = ("retire", 4, "--server", lab.address(0))
            eventually(lambda: tidecast(*retire, check=False).returncode == 0, 75)
        with open_bug("K264", shows=not remedy):
            assert comes_true(lambda: lab.info(0)["serving"], 6 if remedy else 20)
        assert lab.read(0, "last", after=last)[1] == b"kept"


@NEEDS_ROOT
def test_a_large_buffer_costs_no_retained_log_on_disks_of_the_documented_size(start_lab):
    sizes = {"storage.checkpoint_after": "16MiB", "storage.retain_log": "16MiB"}
    lab = start_lab(4, "--memory-disks", "80MiB", memory="128MiB",
                    settings={**STEADY, **sizes, "retransmit_buffer": "256MiB"})
    last = write_some(lab, 400, 100_000)
    lab.converge(last)
    for voter in VOTERS:
        assert (last - int(lab.info(voter)["oldest_logged_seq"])) * 100_000 > 15 * MIB


@NEEDS_ROOT
def test_on_small_disks_the_log_leaves_room_for_a_checkpoint(start_lab):
    lab = start_lab(4, "--memory-disks", "56MiB", settings=STEADY)
    lab.converge(write_some(lab, 1200, 100_000, keys=200))


@NEEDS_ROOT
def test_small_disks_carry_on_though_more_writes_are_in_flight_than_their_logs_have_room_for(start_lab):
    lab = start_lab(4, "--memory-disks", "52MiB")
    for _ in range(4):
        eventually(lambda: write_some(lab))
        with lab.client() as client, suppress(ReplyError, ConnectionError):  # The primary may give way.
            client.pipeline((("PUT", f"key{i % 200}", os.urandom(100_000)) for i in range(400)), 400)
    lab.converge(eventually(lambda: write_some(lab)))
    eventually(lambda: all(int(lab.info(voter)["sync_ms"]) < 1000 for voter in VOTERS))
    lab.run("kill", "all")
    lab.run("start", "all")
    lab.converge(eventually(lambda: write_some(lab)))


def test_five_voters_start_once_the_one_with_a_full_disk_has_room(new_lab, tmp_path):
    lab = new_lab()
    with loop_disk(tmp_path / "disk.img", lab.dir / "node-4" / "data", "80M") as disk:
        lab.up(4, settings={**SMALL_LOG, **SMALL_BUFFER})
        lab.run("kill", 4)
        last = write_some(lab, 400, 100_000, keys=100)
        eventually(lambda: all(int(lab.info(node)["oldest_logged_seq"]) > 10 for node in range(4)))
        fill_up(disk.folder)
        lab.run("kill", "0-3")
        lab.run("start", "all")
        for _ in range(3):  # No epoch opens until voter 4 has saved a snapshot.
            eventually(lambda: "a snapshot waits to be saved" in lab.log(4).rpartition("starts at write")[2])
            lab.run("kill", "all")
            lab.run("start", "all")
        (disk.folder / "ballast").unlink()
        assert lab.read(4, "key99", after=last)[1]
        lab.converge(eventually(lambda: write_some(lab)))


@NEEDS_ROOT
def test_stalled_backups_leave_a_voter_the_room_that_it_may_need(new_lab, monkeypatch):
    lab = new_lab()
    monkeypatch.setenv("TMPDIR", str(lab.dir / "disks" / "node-1"))
    # The disk could take the spool and still keep `memory` free, but not the log that is to be retained.
    lab.up(4, "--memory-disks", "256MiB", memory="64MiB", settings={**STEADY, "storage.retain_log": "256MiB"})
    with lab.client() as writer, lab.client(1) as stalled:
        def fill():
            writes = (("PUT", f"key{i}", os.urandom(100_000)) for i in range(400))
            lab.converge(writer.pipeline(writes, 8)[-1])

        fill()
        stalled.send("SNAPSHOT")
        fill()
        while isinstance(reply := stalled.receive(), bytes):
            pass
    assert "too full for the node to spool to" in str(reply)


def test_a_hung_disk_moves_the_primary(own_disk):
    lab, folder = own_disk
    before = write_some(lab)
    with frozen(folder):
        # The next primary has it, and three other disks stand in for this one.
        assert lab.client(0).call("PUT", "unlogged", 1) == before + 1
        assert lab.primary() != 0
        last = write_some(lab)
        assert last > before
    wait_until_serving(lab, 0, last)
