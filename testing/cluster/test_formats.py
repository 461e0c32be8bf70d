"""Holds what is sent and stored to data/format-7.txt. Read docs/design/formats.md before you change that.

Run this file as a program to write it again.
"""
import json
import re
import shlex
from concurrent.futures import ThreadPoolExecutor
from difflib import unified_diff
from pathlib import Path

from harness import TIDECAST, run

ROOT = Path(__file__).parents[2]
GOLDEN = Path(__file__).with_name("data") / "format-7.txt"

# By a source file that uses them. Their members' structures are held too.
STRUCTURES = {
    "src/protocol/replication/peer.cpp": """
        frame::Header log::RecordHeader log::Opening log::Gate log::Site log::Point log::EraAnswer
        repair::Range repair::Cover replication::Marks replication::Confirm replication::Nack
        replication::FlowReport replication::Ping replication::Inquiry replication::Testimony
        replication::Probe replication::Welcome replication::TakeOver election::VoteRequest election::Vote
        election::Objection health::Beacon health::Echo health::Roll::Present
        site::Question site::Answer PackedWrite PackedChange ExcerptStep""",
    "src/io/disk/promise_file.cpp": """
        disk::Fields disk::CheckpointLabel wal::SegmentLabel wal::BatchHeader wal::Stamp wal::RetainedPart""",
    "src/io/disk/archive.cpp": "disk::ArchiveLabel",
    "src/io/disk/snapshot_file.cpp": "disk::BackupTrailer disk::LastKnownTrailer",
    "src/state/snapshot/blocks.cpp": """
        snapshot::StoredPreamble snapshot::BlockHeader snapshot::EntryHeader snapshot::End""",
    "src/io/transfer/protocol.cpp": "transfer::Hello transfer::Request transfer::MessageHeader",
    "src/server/node/witness_file.cpp": "node::Slot",
}
ENUMERATIONS = {
    "src/io/frame/header.hpp": "Kind Stage",
    "src/io/transfer/protocol.hpp": "MessageKind",
    "src/protocol/election/messages.hpp": "Call",
    "src/protocol/log/record.hpp": "RecordKind",
    "src/protocol/log/site.hpp": "Bond",
    "src/state/snapshot/blocks.hpp": "BlockKind",
    "src/state/table/condition.hpp": "Condition",
    "src/state/table/key.hpp": "Space",
    "src/state/writes/change_format.hpp": "Item",
    "src/state/writes/changes.hpp": "Paging",
    "src/state/writes/request.hpp": "Verb Status GuardReason",
}
CONSTANTS = "src/state/writes/change_format.hpp"


def layouts_in(source):
    """Each structure that it lays out: its size, and the offset, type and name of each member."""
    commands = json.loads((TIDECAST.parent / "compile_commands.json").read_text())
    words = shlex.split(next(each for each in commands if each["file"].endswith(source))["command"])
    options = [word for word in words if word.startswith(("-I", "-D", "-std", "-m"))]
    dump = run("clang++-19", *options, "-w", "-fsyntax-only", "-Xclang", "-fdump-record-layouts-complete",
               ROOT / source, cwd=TIDECAST.parent).stdout
    dump = re.sub(r"tidecast::|\(anonymous namespace\)::|\b(struct|class|enum) ", "", dump)
    layouts = {}
    for block in dump.split("*** Dumping AST Record Layout")[1:]:
        members = re.findall(r"(?m)^ *([\d:-]+) \|   (\S.*?)(?: \(empty\))?$", block)
        name, size = re.search(r"\| (.*)", block)[1], re.search(r"sizeof=(\d+)", block)[1]
        layouts[name] = size, members
    return layouts


def describe_structures(source):
    layouts, found = layouts_in(source), {}
    wanted = STRUCTURES[source].split()
    for name in wanted:
        assert name in layouts, f"{source} no longer has {name}: name another file in STRUCTURES"
        size, members = layouts[name]
        found[name] = [f"{name} has {size} bytes", *(f"{name} {offset} {text}" for offset, text in members)]
        inner = {word for _, text in members for word in re.findall(r"[\w:]+", text)}
        wanted += [each for each in layouts if each not in wanted and not each.startswith("std::") and
                   (each in inner or each.split("::", 1)[-1] in inner and each.split("::")[0] in name)]
    return found


def code_of(source):
    return " ".join(re.sub(r"//.*", "", (ROOT / source).read_text()).split())


def describe():
    with ThreadPoolExecutor() as pool:
        structures = {name: lines for found in pool.map(describe_structures, STRUCTURES)
                      for name, lines in found.items()}
    lines = [line for name in sorted(structures) for line in structures[name]]
    for source, names in ENUMERATIONS.items():
        for name in names.split():
            values = re.search(rf"enum class {name}\b[^{{]*{{(.*?),? ?}}", code_of(source))[1].split(",")
            lines += [f"{name} {place} {value.strip()}" for place, value in enumerate(values)]
    return lines + re.findall(r"constexpr [\w:]+ (k[A-Z].*?);", code_of(CONSTANTS))


def test_nothing_that_is_sent_or_stored_has_changed():
    changes = "\n".join(unified_diff(GOLDEN.read_text().splitlines(), describe(), n=0, lineterm=""))
    assert not changes, f"{__doc__}\n{changes}"


if __name__ == "__main__":
    GOLDEN.write_text("\n".join(describe()) + "\n")
