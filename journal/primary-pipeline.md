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

**Deciding in place** (`experiments/decide-in-place.patch`). One thread changes the table at once and keeps an undo log, with no overlay and no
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

Stages were kept: the table never holds an uncommitted write, so readers, snapshots and stepping down needed no change.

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

## What is left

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
