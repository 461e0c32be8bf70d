# The first sequencer thread

## The problem

With six threads, the first took 390 to 490 ns a `trading` write [on a primary among stand-ins](fair-measure.md). Checksums were 103 to 132 ns of that, and polling or waiting for shards about 120. Four million writes a second allow 250.

- **The checksums were mostly cache misses.** The thread fetched every byte of a batch's requests and items from another core, only to sum it.
- **Nearly every batch waited for the one before.** A shard read a key only after it had changed it, if both batches named it, and hot accounts are in every batch. So orders, changes, findings and evaluating came one after another.

**The floor** is evaluating, about 65 ns, which is serial by design.

## What was built

1. **Words are forwarded.** A shard reads a slot early if the batch before only reads that key, or patches other bytes of it. If that batch has one slot for just the same word, the shard names it, and the first thread supplies the value that it decided there. So a shard usually reports a whole batch ahead.
2. **Requests are summed only if they are read.** The client thread checks them once it has drafted them. The draft's sum covers their head, which has the user and the first `ONCE`. The sequencer checks the rest only if it has read there: for a `DEFAULT` that takes effect, a second client, a resend, a claim or changed layouts.
3. **A closer**, which is the last of six or more threads, checks each draft and completes its part of the log. It fetches the draft while the batch is decided. A batch that the first thread decides alone skips it, so a lone write's path is the same.

The check still follows a batch's last use, and comes before the node thread sees the batch. No byte is summed twice on one serial stage.

| Rejected without building | Why |
|---|---|
| Each shard checks a piece of the draft | The check must follow every shard's changes, so each batch would wait for one more round. |
| The shards take turns to close | All wait for the slowest, so each batch would hold up all of them. |
| The client thread checks, from its own cache | Its turns are long, and the log would wait for it in order. |
| Forward by a pointer into the batch before | That batch may already have gone back to its client. So the word is copied as it is routed. |

## Each change's own gain

These are ns a write in `deciding_benchmark`, on a million keys in batches of 24. The variants [took turns in one process](../experiments/sequencer-switches.patch), three times.
The cores were a busy Xeon's, so each figure is the lower quartile of 504 runs. That leaves out stalls, and also the few runs in which the table is gathered. Compare only within a run.

| Threads | Variant | Run 1 | 2 | 3 |
|---|---|---|---|---|
| 1 | All requests summed | 478 | 684 | 472 |
| 1 | **Only if read** | 466 | 652 | 449 |
| 5 | No forwarding, all requests summed | 288 | 298 | 285 |
| 5 | Forwarding alone | 288 | 289 | 273 |
| 5 | Sums only if read, alone | 262 | 269 | 256 |
| 5 | **Both** | 247 | 273 | 236 |
| 5 | Both, and a closer in place of a shard | 251 | 256 | 253 |

A lone batch of 24 took 13.9 to 15.4 µs with neither change, 13.1 to 14.0 with both, and 14.5 to 15.2 with a closer.
Deciding on one thread fell from 3,188 instructions a write to 3,050. The client thread sums each request once more, from its own cache.

**With five threads a closer only breaks even**, since three shards then take as long as the first thread. So it starts at six, and `tidecast configure` deals a fifth and a sixth sequencer core from 14 and 15 cores.

Timers round each part of the first of four threads, in a quiet moment when a write took 169 ns, gave these.

| Evaluating | Findings | Routing | Receipts | Checking and closing | Fetching, sealing and posting | Waiting |
|---|---|---|---|---|---|---|
| 73 | 16 | 15 | 13 | 34 | 22 | 13 |

A closer takes the 34 away. With the cores' other hardware threads busy, every part took half as long again.

**On an EPYC of family 25** the host withheld so much that everything took twice its usual time, and more threads took longer. One thread took 1,179 to 1,253 ns against 1,200 to 1,378 before. Six took 594 to 716 against 640 to 815 on 30 million keys, and 772 to 1,256 against 785 to 1,209 on one million.
In its profiles, the CRC had 2,512 of the first thread's samples before and under 100 after, beside 1,134 and 1,227 for evaluating. **So 250 ns has not been shown on that processor, nor in a lab.**

## What failed

- **Forwarding gains little by itself**, which I did not expect. The checksums had been filling the time in which the shards worked, so only with those gone does it show.
- **[A tight loop for usual steps](../experiments/usual-steps-loop.patch)** ran just as many instructions, 358 a write, since GCC spilled what the loop had hoisted. It was not timed.

## What still waits

A slot is late if either batch puts, removes or may create its key, as `DEFAULT` may, or needs more of it than a word. So is a word that the batch before changes in part, or through two slots.
With eight connections, `trading` had no late slot. With one (`one-connection`), a shard had one in 14 to 62% of batches, and a write took 269 ns against 259. Forwarding then gained only 0 to 10 ns.
