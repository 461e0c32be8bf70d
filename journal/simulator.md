# The simulator

## The problem

The protocol was new, and the torture on real labs had found no broken promise in it. A lab tries a few faults a second,
and cannot aim one at the 200 µs between a snapshot's end and its install.

## Choices

- **Freshness is checked on the deadline, not by sampling reads.** After each turn the oracle asks whether the table could
  be served until its deadline even if the node never ran again. That is exact, and it is what notices the removal of the
  500 ppm allowance.
- **Timers are squeezed**, to an election timeout of 6 to 10 heartbeats where the default is 250, and rings to 16 to 64 KiB.
  A run of about 12,000 turns then meets several elections, trimmed logs and snapshots.
- **Nodes sleep until `next_wakeup()`**, so a wake-up that the protocol forgets to ask for shows as a stall.
- **Cost.** The first version took 64 ms of CPU a run, three quarters of it in the kernel: every snapshot touched 4 MiB of
  queue for a table of 128 KiB. With that scaled to the table, a run takes 12 to 20 ms, depending on the machine's load.

## What it found

| Fault | Seen in | Fix |
|---|---|---|
| **Safety.** A voter that had loaded a snapshot offered the log up to its new position, while its disk still held an old epoch's uncommitted tail. A replica fetched and applied that tail: it follows the same record, so the splice check passed. | 1 of 30,000 runs | No offer while the disk is being rewound |
| **Safety.** `Table::remove()` does nothing once the table has met damage, yet the write was published. Until the next scrub, a primary decided guards on removed keys. | 12 of 35,000 | The applier stops there |
| A voter without a table waited for a snapshot as long as its log. None could exist before the epoch opened, and the opening waited for that voter. | 5 of 300 | It follows the log until the epoch opens |
| The same, when the opening lay beyond that voter's ring. I had thought of this case and argued that it could not happen. | 1 of 108,000, and none of 300,000 before | It skips what is committed |
| The same, for a voter whose table held a lost history | 2 of 30,000 | Its probe tells the primary what is committed |
| No voter with a log had a table, so none stood, and the restart from disk waited for a canvass | 3 of 300 | Any voter's probe counts too |
| No standby had a table, but they confirmed stamps, so the primary thought itself healthy and gave no snapshot | 1 of 30,000 | It gives one to a voter when no other donor is free |
| A primary was deposed for its hash before anyone had its log, restarted, won again, and so on for ever | 1 of 30,000 | Hashes depose nobody before the epoch opens |

One more failure was the simulator's own. Catch-up connections slower than the writes stayed slow after the faults had
ended, so two nodes trailed until `ONCE` records filled the table, which the model does not predict. Tables are now larger,
and slow connections end with the other faults.

## Does it notice a broken rule?

Each rule was removed in turn. The first mix of faults was even. It missed several rules, so links that are cut or slowed
one by one, five themed mixes and runs of mostly failing guards were added, and the misses were tried again.

| Rule removed | Failed runs of 2,000, even mix | Of 8,000, final mix | Caught by a directed scenario |
|---|---|---|---|
| The primary syncs before acknowledging | 1,860 | | |
| Two confirmations commit | 989 | | |
| The most complete log wins | 396 | | |
| The clock bound starts at the probe | 322 | | |
| The span | 109 | | |
| Two confirmations vouch | 40 | | |
| Nothing commits before the opening | 12 | | |
| The drift allowance | 11 | | |
| Only joined voters elect | 9 | | |
| All five, not four | 4, as stalls only | 20, 3 of them lost writes | |
| A failed guard waits for a stamp | 0 | 28 | Yes |
| One vote an epoch | 0 | 3 | |
| A replaced life's vote does not count | | 0 | Yes |
| An unjoined voter's confirmation does not count | 0 | 0 | Yes |
| A voter's snapshot holds all that it confirmed | 0 | 0 | Yes |
| A replaced life is not seated before it knows | 0 | 0 | Yes |
| A snapshot of a lost history is refused | 0 | | Yes |
| All five sync an all-five opening | 0 | 0 | **No** |

So seeds are weak on faults that need four or five steps in order. Those rest on the directed scenarios and on `testing/model/`.

## Load on the primary

`tidecast sim --load --replicas N`, seed 1, about 13,500 data frames a second. Each cell is 64 replicas / 1,000 replicas,
and rates are for each second.

| Phase | Requests | Repair frames | Probes |
|---|---|---|---|
| Calm | 0 / 0 | 0 / 0 | 750 / 12,380 |
| Private loss, 0.1% | 830 / 12,290 | 830 / 11,670 | 830 / 13,200 |
| Private loss, 1% | 7,960 / 48,810 | 6,930 / 20,360 | 950 / 13,460 |
| A burst of 20 frames to all, every 10 ms | 400 / 400 | 690 / 610 | 820 / 13,450 |
| The same, to plain replicas only | 310 / 1,980 | 650 / 580 | 890 / 13,170 |
| Fail-over | 0 / 0 | 0 / 0 | 900 / 33,690 |

Shared loss costs the same repairs at either size. Probes grow with the cluster, at 13 a second for each replica, and so
do the requests for private loss. Only the repairs have a cap, of 100,000 frames a second. No phase needed a transfer.

## The closing run

Seeds 1 to 100,000 passed on commit 9fe1a50, at 19 ms of CPU a run on a busy machine. They held 296,690 elections by a
majority, 257,761 by all five, 155,485 spans, 40,808 truncations, 336,787 reloads, 95,254 twins and 30.8 million acknowledged
writes. Seeds 100,001 to 120,000 passed on 1052734.

## Scenarios over many seeds

Before release 0.5.0, every directed, full-size and surge scenario passed seeds 1 to 30, and so did random seeds 40,000,000 to 40,015,999. Getting there changed
[chronic loss](lossy-standby.md), [a retry and one test](flow-control.md#other-seeds), and the probe after a clock fault. That probe left in the turn that found the fault, so it carried the
reading at which the bounds were dropped, and its answer was ignored. Accepting it would be unsound, since a probe from before a hold may carry the same reading. So it now leaves a turn later.

One run in twenty founds its cluster under faults with uneven `memory`. A further 7,000 runs that all did so passed.

## Outcomes that are never revealed

Seed 1010175 with two sites seemed to show a wrong `OUTOFORDER`, just after a bit flipped in a primary with six sequencer threads. The table had already been marked as damaged. The oracle had looked at the batch between its evaluation and its close, which drops it.
So while a table is marked as damaged, the oracle now sees a batch only once the log has taken it. An outcome that rests on damage and leaves the queue still fails the run.
