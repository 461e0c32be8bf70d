# Catching up on spare cores

## The problem

A replica that applies A while the log grows by R serves after `pause × R / (A − R)`. Flow control lets R rise to nine tenths of the slowest follower's A, so at the peak either the replica takes seconds or writers give way ([K995](bugs/K995-catch-up-slows-others.md)).
The goal was to serve 0.6 s after a pause of 300 ms, for one replica or three, with writers at 95%. A second goal was 1.8 million writes a second with eight replicas, where [a standby's thread was the limit](where-the-time-goes.md#on-the-way-to-090).

## Options

The first three were prototypes on 0.8.0. Their times are for 450,000 `trading` writes on a million keys.

| Design | Verdict |
|---|---|
| A delta of the changed entries | 172 to 224 ms and a scan of 114, against 142 to 211 for the log. An entry is six times a change's size. |
| A second kind of applier, which decodes each record once, in long rounds | 81 to 89 ms on four threads, against 98 to 111 for `ApplierQueue`. In a lab it gained 1.4 to 1.7 times. On shared cores it gained nothing, and the other nodes' p99 rose from 2 ms to 0.4 s or more. |
| A receive ring that holds the pause | In the simulator, three paused replicas needed it beside faster applying: writers kept 99%, and 48% without. **Chosen.** |
| **Today's appliers, whose number changes at rest** | **Chosen.** The same call replaces the separate way in which a node stood in for a stalled applier. |
| The same, also while a busy node serves | Built, and taken back. See below. |
| Threads of the class `SCHED_IDLE` | Not built. One that loses its core within the table would keep the node waiting for as long as that core is busy. |
| Choosing cores from `/proc/stat` | Not built. It counts in steps of 10 ms, and replicas that wake together would all choose the same. |

[The design](../docs/design/table.md#spare-cores) tests a core by running on it.

## Measurements

These are from a 32-core EPYC of family 25, in labs with default settings and disks in memory, under more `trading` writes than they could take. No answer was wrong. One build ran with `spare_appliers` and `ring_frames` set in turn.
Each entry is one lab: the median of three pauses in ms, and the share of their rate that writers kept. **Few rows have three labs, and none was run on the final code.** They predate a crowd's fetching side by side, and the last two changes below.

| Eight replicas, at 1.2 to 1.4 million writes/s | One paused | Three paused |
|---|---|---|
| Neither | 826, 94% | 364, 71% |
| The large ring | 787, 91%; 723, 93% | 665, 91%; 668, 90% |
| Spare cores, first version | 786, 96% | 367, 70% |
| Spare cores | 597, 95% | 356, 71% |
| Both, first version | 690, 98% | 648, 92% |
| Both | 673, 94% | 761, 91% |
| Both, with three threads | 399, 102% | 726, 88% |

| Sixteen, at 0.9 to 1.1 million, which share cores with the switch | One paused | Three paused |
|---|---|---|
| Neither | 917, 96% | 431, 62% |
| Spare cores, first version, which got no core | 881, 89% | 420, 62% |
| The large ring, with the same | 426, 104% | 677, 85% |
| Both, with four more spare cores in the lab | 511, 91% | 597, 91% |

**For one replica, two labs met the goal and a third came within half a percent. None met it for three.** The others' p99 from applying to serving stayed within 0.3 to 0.6 ms, as it was before the pauses.
The ring is what keeps the writers' rate for three, since nothing is sent again. It showed no cost in the top rate, which varied from 1.18 to 1.42 million between labs. It was not timed with 64 replicas, and it cannot help a machine that is paused as a whole.

**About nine trials in ten failed in these labs.** Their five background cores were only 50 to 70% idle, probably because the workers of the disks in memory run there. A thread that did pass often kept its core for seconds. A machine for each node should do better, but that was not shown.

| ns a write, and busy share | Node's thread | Busiest applier |
|---|---|---|
| A plain replica alone, saturated at 2.2 million, two runs | 454 and 468, 100% | |
| With up to three borrowed cores, one run, in which it refused 77% of reads while it worked off its backlog | 301, 66% | 303, 66% |
| The same, in two runs that had a core for under a third of the time, and refused nearly all | 406 and 425 | |
| One borrowed core among eight replicas, at 1.3 million | | 489 to 547, 68 to 70% |

So a single applier thread gains little on this processor, where a plain replica's whole work takes 550 to 620 ns. Three million writes a second on two cores were not reached.

## Borrowing while a node serves

At first a node also took one core whenever its thread was over 85% busy. Eight replicas carried 1.19 to 1.38 million writes a second with that, and 1.18 to 1.42 without. At most two of the four standbys had a core at a time, and the one sequencer was 84 to 97% busy, so no help for followers could have given 1.8 million.
Between pauses, the labs with it refused 0.02 to 0.56% of reads, against 0.001 to 0.06% in two labs without it, and 0.25 to 0.74% in a third whose host withheld 3.6%. It also used up the margin that a replica needs for catching up.
So a node now gives the cores back once it serves, unless it keeps falling behind. [The patch](../experiments/borrow-while-serving.patch) has the earlier rule.

## Wrong guesses

- The first version looked only at the log's backlog. Frames that wait in the receive ring are not in that, so a node that refuses and has no time to spare now counts as behind too.
- When few trials passed, I blamed a sleeping core's time to wake, and the kernel's choice of a core. Trials now begin once the thread runs, and every other one names a core. A trace then showed that under a tenth of the failures were of waking, and that named cores passed about twice as often in some labs and no more often in others.
- The last two changes were not timed: that giving back, and trials 8 ms apart in place of 16.

## What remains

- The node's thread applies nothing while it has help, and is a third idle. With a share of its own, one spare core would be worth more.
- A trial is as strict for a node that refuses as for one that serves.
- `yield` does not reach a thread of another control group. On a host with no idle core, a trial that begins by chance at a tick can take one slice from such a thread.

## With side-by-side fetching

`1c94914` and `3772ae7` ran in turns on an EPYC whose host withheld 0.2 to 1.8%. `benchmarks/targets pause` has 16 replicas in an overload, and a cell is the median of five pauses in each of three labs.

| | Before | After | Goal |
|---|---|---|---|
| Serving after, ms | 778, 759, 900 | 579, 829, 435 | 600 |
| Writers kept, % | 100, 98, 88 | 93, 83, 92 | 95 |
| `apply_to_serve` at p99 meanwhile, µs | 430, 438, 332 | 2,048, 295, 319 | Unchanged |
| `eight`, million writes a second | 1.21, 1.16, 1.25 | 1.16, 1.34, 1.24 | 1.8 |

**No lab met both goals.** The replica returned sooner in two labs of three, and writers kept less in two. The lag of 2 ms was in the lab whose host withheld the most.
