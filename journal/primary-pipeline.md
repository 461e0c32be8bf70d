# The primary's pipeline

## The problem

In 0.3.0 one thread decided, applied, sealed and sent every write. Under `tidecast bench --workload trading`, that thread spent about 40%
of its time deciding and 35% applying, while the client threads were mostly idle. Only deciding has to be serial.

## Floors

A core hands a cache line to another in 54 ns within its group of cores, and in 220 to 245 ns across groups. Most pairs are across. A change
needs two dependent misses, on its slot and its entry, which cost about 25 ns when they are batched. At 2.89 changes, a trading write
therefore costs at least 72 ns in each stage that touches the table. Three million writes a second leave 333 ns for the slowest stage.

## The two designs

**Stages.** The sequencer gets a thread, and reads the table as any reader does. The node thread stays the table's only writer, so its work is a
replica's plus sending. I first thought of moving the applier away instead, but the state hash, snapshots and stepping down all belong to the
table's writer, and would have had to move with it.

**Deciding in place**, which [later won](deciding-in-place.md). One thread changes the table at once and keeps an undo log, with no overlay and no
second pass. It was built far enough to run the benchmark with right answers on the replicas: failed guards are undone, and each record has its
state hash. It does not roll back to the commit mark, so the primary's own reads of hot keys, its checkpoints and stepping down do not work.
Its figures are therefore an upper bound on its speed.

`bench_benchmark`, on a quiet 32-core EPYC (family 25), with the table of 0.4.0. Nanoseconds a write, without the protocol or sending:

| Mix | Parse | One core: decide + apply | Stages: sequencer, applier | In place |
|---|---|---|---|---|
| `trading`, range of five runs | 312–318 | 303–314 + 212–223 | 364–451, 201–329 | 342–390 |
| 70% on one account | 332 | 302 + 194 | 424, 301 | 367 |
| Ten adds | 719 | 968 + 439 | 969, 418 | 701 |
| Ten keys created or removed | 803 | 1,164 + 1,560 | 1,810, 1,559 | 2,540 |
| `fields` | 66 | 68 + 37 | 104, 67 | 80 |

These runs had the three changes under "What did not help". The stages ran in 292 ns once, probably on two cores of one group. The test of
two cores keeps at most 64 KiB of requests queued, which is one batch of the fourth mix, so there the stages did not overlap.

I had expected stages to win this table clearly, and they do not. Deciding rises from 310 to 440 ns on its own core, because the hot entries
that it reads were last written by the other core. What stages gain is that sealing, sending, confirmations and answers run beside deciding,
where the other design adds them to its one thread.

The one comparison on a cluster settled nothing. With 16 replicas, stages held 0.51 to 1.23 million trading writes a second, the same code without its
thread 0.63 and 0.85, and deciding in place 0.72 and 0.78. Those runs were probably [limited by their logs](trading-workload.md#a-trap-logs-in-memory).
So stages were kept for safety, and not for a measured lead: the table never holds an uncommitted write, and readers, snapshots and
stepping down needed no change.

## On a cluster

`SECONDS_EACH=3 benchmarks/targets sixteen ceilings`, with 16 replicas on a quiet 32-core EPYC (family 25, model 1), and seeds 1, 2 and 3. The old side is efae236,
which is 0.3.0's hot path with the trading workload. The new side is 74b1f51, so it also has the new table and flow control. The figures are millions
of writes a second. No run held what it was offered, so `send_to_serve` was 0.5 to 2.1 s at the median. No answer was wrong.

| Offered | Old | New | Target |
|---|---|---|---|
| `trading` at 1.5, logs on disk | 0.81, 0.93, 1.13 | 1.07, 1.05, 1.16 | 1.5 |
| `trading` at 3, logs in memory | 0.80 (one run) | 1.01, 1.12, 1.17 | 3 |
| The same with 70% on one account | | 1.00, 0.95, 1.17 | 3 |
| Ten adds at 2 | | 0.57, 0.50, 0.63 | 2 |
| Creating and removing keys, in changes | | 1.27, 1.04, 1.24 | 6 |
| `fields` at 10 | | 4.30, failed, 4.54 | 10 |

The failed run was answered `UNKNOWN`, and two other runs had a needless election.

Every target is missed, and the gain is far smaller than the stages' own times predict. These runs were not profiled, so their limit is not known. The median of
`apply_to_serve` for `trading` rose from 9–33 µs to 23–160 µs, which suggests that the replicas now trail the primary and that flow control sets the rate.
In a profile on a busy machine at 1.3 million writes a second, a standby's thread was about 90% busy and the sequencer 70%.
Each plain replica also shares its core with a switch thread. What lies behind p99.9 was not traced.

## Each change's own gain

Measured with `bench_benchmark` on a busy machine, alternating the two builds, so only the ratios mean anything.

| Change | Gain |
|---|---|
| RESP words under 100 bytes without a branch on their length, numbers eight digits at a time, and one resize for each write | Parsing: 645, 646 and 413 ns became 485, 432 and 281. About 30%. |
| Prefetching only keys that are not pending, and reusing the slot that the prefetch found | Deciding: 659, 593 and 356 ns became 558, 478 and 272. About 15%, with the new checks included. |
| Filling a found value field by field | One copy of it had waited for narrow stores, and took 19% of the samples in the sequencer's loop. It now takes 2%. |

## What did not help

Three changes together moved the sequencer on its own core from 475, 449, 293 and 450 ns to 434, 439, 439 and 364, which is within the noise. They were not kept.

- Giving the node thread a copy of the changes, so that the overlay's lines stay on the sequencer's core. Comparing a pending key had been 7% of
  the samples, and the copy cost about as much.
- Prefetching the stripe of a missing key.
- A shorter path for a client's next `ONCE` request.

## What was left

The step that this section rejects was built later, and its fault was removed: see [previews](previews.md).

The sequencer is about six times its floor. On its own core, 35% of its samples are in the lookahead, mostly on prefetch instructions that wait
for address translation. The rest is spread over the overlay, key comparisons and encoding, with no line above 7%.

The next step would be for client threads to read each key's size and integer, so that the sequencer never touches the table. It was not built.
What they read is valid only while the overlay still holds every later change, so a backlog would make it stale, and the primary would slow down just
when it is behind. Passing only the entry's address has no such fault, but the profile gives it about 9%.

## Numbers after a restore and a power cut

A restore skipped 2^22 numbers for each second since 2025, which a primary can now outrun. It skips 2^24, and so reaches 2^53 in 2042.
A skip based on the backup's age would last longer, but snapshots hold no time.

The discard after a power cut stays at 2^26 + 1. It follows from the bytes of unacknowledged log and not from a rate, and admission counts the
batches that are still in the sequencer's queue.

## Checks

Half of the simulator's runs let the sequencer lag by any number of turns. The planted bug `retire-before-applied` drops a change from the overlay before the
table has it: 91 of the first 200 seeds catch it, the first being seed 3. `writes_test` runs the sequencer on a real thread against the model, and against a
writer that is stopped in the middle of a change.
