# The format gate

Five of the six releases up to 0.8.0 needed every node stopped, and the only way back was a backup, which loses the later writes.

## Options

| Option | Verdict |
|---|---|
| A logged format with one release of overlap, as in etcd and Kafka | Chosen. It alone keeps serving and has a way back. |
| Programs that switch together | Three restarted voters are a cold start, which needs all five, discards numbers and closes a paired site. |
| A switch of sites | It needs a second site, whose link has formats too, and local readers cannot follow. |
| Let 0.9.0 run beside 0.8.0 | Dropped. 0.9.0 changes the cipher, the table, the log and the commands, and would have carried all four twice. |

Two trials on 0.8.0 shaped it. A variant that added 16 bytes to each frame's head rolled forward and back on seven nodes, with 3,371 writes and 11,042 reads checked.
When that variant logged an unknown kind of record, a replica of 0.8.0 refused reads, but kept fetching the log, with about 70 NACKs a second. So a later format is now an error of its own, which ends the node, and frames carry the format.

## One record or two

The plan had one record, after which a node may use the format once it knows that record to be acknowledged. Committed is not enough, since a power cut can take a committed record back, and an earlier release may then lead.
But a node does not keep that knowledge: a checkpoint, a kept table and a snapshot each hold only a point of the log. Each would have needed a flag, and the promise a new label before the record.

With a second record, which is logged once the first is acknowledged, a point says all. It does not matter whether the second is ever committed. It costs one more sync for each upgrade.
The sequencer need not drain either, since the later release reads both formats on either side of the records. The model breaks without each of its five rules.

The records use no number. One that did would reach the archive and the warm site by itself, but a warm site can give out no number, and it must finish first.
So `CHANGES RAW` names the format that its reader takes, and the voter refuses. That one rule covers archivers, `tidecast changes` and copies that are not paired.

## Smaller choices

- **Format 7 is not logged.** A log with no such record has it, so 0.9.0 adds no record to any log, and older folders need nothing.
- **Reports must be later than the order.** Otherwise a node that went back a moment before would pass. It would still be safe, but it would exit.
- **A node also learns the format from frames.** With only its log, an empty node of the middle release would send frames that the release after it ignores.
- **An archiver counts while it is connected, and for 5 s more.** Remembering archivers for good would need names for them, and a way to forget one. One that is missed exits with a clear error, and loses nothing while the voters' logs last.
- **No table of features.** The plan had one, whose entries fail to compile once the oldest format passes them. With no branch to hold yet, it would have been dead code.
- **The layouts are held by the compiler's own dump.** Sizes alone miss two fields that change places, and golden bytes would need every field set by hand.

## What the checks found

- 900 fresh seeds of `sim --rollout` passed, and 540 of them raised the format. With the second record logged at once, seeds 23 and 56 failed.
- The next table layout cannot be number 8. That word doubles as the size of a key that no guess may match, so the made-up release takes 108.
- A directed scenario assumed that a power cut loses a first record that was never synced. One voter's disk kept it, the earlier release refused, and the upgrade rightly went on to its end. So an `UNKNOWN` may have closed the way back.
- The made-up release changes `table/layout.hpp`, so ccache spares only the files that do not include it. It took 31 minutes of processor time on a crowded machine. A patch of `.cpp` files alone took about one, but could not move anything in the table.

## What it does not show

The made-up next release changes a frame, a record, the snapshot and the table, but no label of a file and no catch-up hello. The simulator's two releases differ only in their numbers, and it has neither two networks nor two sites with them.
