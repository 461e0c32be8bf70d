# Checking release 0.5.0 from outside

**Problem.** The primary's table now runs ahead of its commits, a deposed primary gives exact answers, and a standby may pause its log. The
torture hardly reached any of that, and CI runs too few simulator seeds to meet a fault that strikes one in 2,000.

## What is checked

The [promises](../docs/reference/promises.md) that were already in the [torture](torture.md) keep their checks. These are new:

| Promise | Load or round | Judged by |
|---|---|---|
| No reply shows an uncommitted write | Readers, over RESP and local, that stay on the primary's hottest keys | The replay at the read's number |
| A listing is complete | Two listings in five take every page from the primary | `listing` |
| An export or a backup is one state | One of them every half second, four in five from the primary | An export is a read of every key. A backup must restore, which works its hash out again. |
| A snapshot from the primary is sound | `last-donor` | The replay, and the taker's hash |
| `NOTPRIMARY` means absent, and an inherited outcome lasts | `stalls`, `lost-tail`, `handovers` | The replay does without each refused write, and holds each acknowledged one. |
| `ATMOSTKEY` and `ATLEASTKEY` are linearizable | Bounds that other clients, and the write itself, move or remove | The model |
| A standby with a very slow disk serves | `crawling-disks` | `recovers`, while the disk is still slow |

The report counts these cases, so that no check passes for want of them. The first `last-donor` paused the other standbys, but a primary steps down
75 ms after that, and paused standbys are still named as donors. Emptying two voters and all plain replicas at once gave 15 snapshots from a primary in a minute.

Not checked: that a deposed primary never says `UNKNOWN` when it could know better, since that depends on timing; a backup's contents against the replay; `FULL`.

## What the simulator found

| Seeds that failed | Cause | Fixed in |
|---|---|---|
| About 1 in 5,000 | A voter with neither a table nor a whole folder votes, and confirms nothing. After a power cut, all five elected one primary after another. Each put off the exit that would have ended this. | The product |
| About 1 in 2,500 | A folder from `init`, or a copy from just after the founding vote, became a member before it had a log. Its next start took the log for lost. | The product |
| 3 in 56,000 | A deposed primary acknowledged a write of epoch 2 once epoch 4 had opened. Then a late vote elected a primary of epoch 3, which lacked it. That is safe, as in Raft, since it can commit nothing. | The oracle, which now binds only the epochs after the one that inherited a write |
| 4 in 56,000 | A stray write on a primary spoiled a checkpoint that began just after it. The simulator meant to abandon those. | The simulator |
| About 1 in 2,000 | The simulated operator looked at a misplaced folder only once, while it had lost files. | The simulator |

These remained, and none gave a wrong answer. [The first](lossy-standby.md) and the third have since been fixed, and [the second](slow-standby-disk.md) narrowed.

- A voter that loses most of what it receives, for good, may trail and refuse reads. Eight such seeds all lost 80 to 89%. The simulator of 0.4.0 excused
  that node at any rate of loss, and this one does only above 90%. Letting voters follow a donor's log, as plain replicas do, cured two seeds of four, and was not kept.
- With two voters down, a third that pauses its log and then needs a snapshot [exits](slow-standby-disk.md), so writes wait until all five run. One seed in 56,000 met that.
- The simulated operator never moves a misplaced folder whose voter has lost both its files and its table. One seed in 100,000 met that.

## Results

All are of commit 263f427, on AMD EPYC virtual machines with 8 cores each.

**The simulator.** `tidecast sim --seed 20000000 --runs 100000`, in eight parts: 99,994 passed, and no safety invariant broke. Seeds 20009829, 20035329, 20070592,
20081507 and 20098960 are the lossy voter, and 20036555 is the misplaced folder.

**The upgrade.** Eight machines in a mesh (`testing/separate-machines.md`), with round trips of 2 ms, TLS, `scale = 20`, a 50 ms bound and
`checkpoint_after = "2MiB"`, ran 0.4.0 with an archiver. A ninth recorded as a writer limited by prefix, without the two guards that 0.4.0 lacks.
They were upgraded by the changelog's steps 1 to 8 while it recorded, with programs copied into place and started by hand, not by the package and systemd.
Every promise held over 323,816 acknowledged writes and 1.28 million reads. A first try compared the two releases' state hashes, which differ by design,
so the recorder now compares them within one release. `scripts/try-upgrade`'s six tests pass too.

**Power cuts.** The upgraded machines were then recorded for 25 minutes. In the first ten, all eight lost power 17 times and single ones 5 times, among
pauses and partitions. Every promise held over 4.83 million acknowledged writes and 18.0 million reads.

**The torture.** Seven labs ran for 30 minutes each, with the settings of the example in `testing/torture/README.md` and the 1 ms bound. Polling labs had
`--idle yield --cores 0-4 --set 0-4:sequencer_core=5`. Every promise held in all seven. "Primary" rounds are `stalls`, `lost-tail`, `last-donor`,
`crawling-disks`, `handovers` and `storm`. "Damage" rounds are `damaged-tables`, `lost-files`, `stalls`, `clean-restart` and `voters-restart`.

| Seed | Lab | Rounds | Writes, millions | Reads served, millions | Exports | Backups | Primaries | Longest recovery, s |
|---|---|---|---|---|---|---|---|---|
| 4801 | Sleeping | Default | 69.6 | 85.1 | 1,384 | 962 | 1,353 | 1.5 |
| 4902 | Sleeping | Primary | 74.0 | 75.5 | 1,441 | 979 | 1,675 | 3.7 |
| 4103 | Sleeping, two networks | Default | 70.1 | 59.3 | 1,393 | 950 | 1,077 | 8.4 |
| 4114 | Polling | Primary | 76.7 | 86.7 | 1,157 | 751 | 1,503 | 0.9 |
| 4125 | Polling | Default | 68.0 | 76.9 | 1,037 | 730 | 1,204 | 0.5 |
| 4136 | Polling, voters only | Default | 68.9 | 94.0 | 1,172 | 778 | 1,384 | 0.3 |
| 4147 | Polling | Damage | 55.5 | 75.1 | 918 | 604 | 2,368 | 1.2 |

## Again, after the last fixes

All of this is of commit b79a8fd, run in the same way. The promises and the checker had not changed.

**The simulator and the model.** All 100,000 seeds from 30000000 passed, and so did the model's 40 searches.

**The upgrade and the power cuts.** Every promise held over 799,122 acknowledged writes through the upgrade, and `scripts/try-upgrade`'s six tests pass. In the next 22 minutes all five
voters lost power 22 times, 6 of them with the replicas, and single voters 9 times. Pauses, partitions and slow disks came among the cuts. Every promise held over 9.85 million
acknowledged writes and 14.7 million reads.

**The torture.** Every promise held in each lab, for 30 minutes. "Mixed" rounds are `damaged-tables`, `crawling-disks`, `slow-disks`, `bad-network`, `lost-files`, `fail-overs`,
`handovers`, `last-donor`, `voters-restart` and `quiet-storm`.

| Seed | Lab | Rounds | Writes, millions | Reads served, millions | Of those, on the primary | Snapshots from a primary | Primaries | Longest recovery, s |
|---|---|---|---|---|---|---|---|---|
| 5209 | Sleeping | Default | 68.5 | 73.5 | 27.5 | 18 | 1,274 | 3.8 |
| 5310 | Polling | Primary | 74.9 | 92.2 | 33.1 | 21 | 1,279 | 0.7 |
| 5411 | Polling | Mixed | 65.1 | 85.7 | 30.9 | 25 | 736 | 2.2 |
| 5512 | Sleeping, two networks | Default | 71.3 | 86.7 | 31.2 | 29 | 1,251 | 2.3 |

**The paused voter.** It may vote by its log at the pause, because it confirms nothing later. A trial build asserted that no voter votes by, or installs a snapshot of, less than it has
confirmed, and passed 15,000 seeds. But no test held that rule: a voter that voted as if it had confirmed nothing passed 2,000 seeds. That is now the planted bug `pause-forgets-confirmed`, with a scenario.

**Planted bugs.** All 43 are caught. The scenarios had stopped catching `commit-before-opening`, which seed 227 still did, so it has one of its own. `resume-on-any-folder` crashes the simulator at
seed 26, and `scripts/planted` now counts a crash.

**Edited tests.** Each failed on a bug made for it: a seated voter that counts before it has joined, NACKs that are 600 us late, loss that is never chronic, a pace with no aim or four times
the aim, a capacity that counts earlier epochs, and a filling disk that is not reported. The loss meter's rule for rare senders had no test, and now has one.

These bugs passed the tests that were tried:

- A paused log that resumes while its snapshot loads, or whose point of pause is not cut back with the log, or is what it had applied. Each passed the slow-disk scenarios and 2,000 seeds.
- A retry that waits four times as long after a partial repair passed the scenario of writes that are late after a burst.
- A judge that ignores checkpoints passed `test_nobody_gives_way_while_checkpoints_run`. The simulator's scenario of checkpoints catches it.
