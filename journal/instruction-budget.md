# A budget of instructions

## The problem

The fixes of release 0.6.0 halved the rate of `trading` writes, and no test noticed. A timed test cannot, since hosts differ twofold, and one busy host gave 687 to 776 ns for the same
program's deciding within a minute.

## The decision

`benchmarks/instructions.py` counts instructions with callgrind, and `scripts/test` fails if a stage is over its budget, which `--update` sets 5% above the count.

`path_benchmark` drives the real `Connection`, `SequencerQueue`, `Applier` and `Reader` from one thread, so batches never depend on timing. The table's secret is fixed. A batch of one
is counted too, because a batch's fixed cost sets the lag at low rates. Both counts take 10 s on two cores, with 24,000 writes on 20,000 keys.

## It would have caught 0.6.0

The same program was built on both releases. These are instructions for a write or a check, alone and in a batch of 24.

| Stage | 0.5.1 | 0.6.0 | Rise in a batch |
|---|---|---|---|
| Parsing and drafting | 6,430 and 4,857 | 7,135 and 5,291 | 9% |
| Deciding | 3,643 and 1,730 | 8,346 and 4,601 | 166% |
| Replying | 1,179 and 186 | 1,278 and 189 | 2% |
| Applying | 2,814 and 1,258 | 3,659 and 1,712 | 36% |
| Reading whole records | 2,159 and 1,710 | 3,942 and 3,423 | 100% |
| Reading ranges | 1,607 and 1,154 | 3,477 and 2,951 | 156% |

Eleven of the twelve counts rose by more than 5%. Those of 0.5.1 were taken with the clock running, which adds about 110 to a lone read.

## What else was tried

At first the count only left out the clock's search for suspends. Lone reads then gave 4,177 in one run and 4,179 in the next, because the branch into that search still
depended on the kernel's ticks. Now Valgrind replaces `clock_gettime` with one that stands still, and two runs differed by 4 instructions in 665 million.
Only one kind of processor was tried. Valgrind shows the same one to programs on any host with AVX2.

## What it cannot see

It counts no cache misses, mispredictions, system calls or traffic between cores, and none of the protocol. No lane of the workload sends enough writes to wrap its `ONCE` window.
