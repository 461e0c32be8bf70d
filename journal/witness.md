# A witness on disk

## The problem

A [last call](last-call.md) stops three old copies of folders only if a node remembers a later write. After a crash or a power cut no replica did, and a test read a balance of 1000 that had been set to 0 ([K990](bugs/K990-three-old-folders.md)).
A replica that was away for over 48 epochs and a second cold start also dropped the last copy without a word.

## What a witness holds

It was the part of a node's own log that the node knew to be acknowledged. A replica that has crashed has no log, so it is now the primary's mark itself, with that epoch's opening. One function judges every primary by it, and replaces three rules in the follower, a copy of two of them for deposed primaries, and a flag in the kept table.

A restarted replica takes the witness's epoch as its own. Otherwise it would accuse a primary that was merely deposed, which the model shows in one campaign.

## How it reaches the disk

| Option | Outcome |
|---|---|
| The node's thread stores into a mapped page | This was the first design, and was not built. A store can wait for the page's write-back, and a full disk or a cut file raises `SIGBUS`. |
| A new file and a rename each time | Not built. It takes two syncs, and room on a full disk. |
| A thread that writes one of two slots every 10 ms, and syncs every 100 ms | Chosen. The node's thread hands the mark over with a `try_lock`, so it never waits. |

A crash can take the last 10 ms, and a power cut the last 100 ms and a sync. A witness that is behind only misses a loss of those writes alone, and never accuses anybody.

## A primary that has forgotten the epoch

Only a cold start can lose an acknowledged record. So it is enough to know whether the witness's era, the stretch between two cold starts, is in the primary's log, and where it ended.

| Option | Outcome |
|---|---|
| Compare the two last cold starts | That was 0.8.0. A later cold start hides the one that lost the writes. |
| Tags in the table's 16,384 discarded spans | Not built. They would change the state's hash, which two sites compare and which older checkpoints hold. A span also lacks the epoch that it follows. |
| List each era's end as a position alone | A deposed primary's longer log then passes for the witness's. The model shows that without `era_ends_with_an_epoch`. |
| A list in the room that a checkpoint's label had left | It holds 13 eras, which a spare machine could miss. |
| A list of 128 in each point, and a second block for the label | Chosen. |

No list of a fixed size answers for ever. Beyond it the replica refuses, and says that it cannot tell. To follow would bring the silent loss back, and to accuse would send an operator to a restore.

## No false alarm

A late last call used to make a sound replica report a loss until it next heard a primary ([K1083](bugs/K1083-late-last-call.md)). Replicas that remember would meet that after every power cut. So a loss is now reported only when all five voters uphold a candidate in a round that began after the objection.
The simulator fails any run in which a witness finds fault with sound voters.

## What went wrong

The proofreader had its own idea of where a checkpoint's snapshot starts, and took every new checkpoint for damaged. The tests of real clusters passed, since a voter then makes its folder again. Only `disk_test` showed it. One function now gives that offset.

## Costs

| What | Cost |
|---|---|
| The file's thread, measured once for 5 s on busy cores | 0.2% of a core while idle, and 0.7% under writes |
| The replica's disk | Nothing while idle, and 39 KB in 10 syncs a second under writes |
| The node's thread | A comparison in each turn, and a `try_lock` if the mark has moved. This was not timed. |
| Formats | A point grows from 1,632 to 4,720 bytes, a checkpoint's label by a block, and a probe by 8 bytes. |
| A report of a loss | It comes one round of votes later than before. |

The model could not finish two campaigns with three disks that go bad one by one: it passed 1.8 GB. So the eras are checked with all five rolled back at once, which takes 15 s.
