# Binary requests

## The problem

A primary's client threads took 1,840 ns for each `trading` write, so four of them were full at 2.2 million a second. Named fields had raised parsing and drafting from 3,991 instructions to 5,766, and a library's checksum came on top of that.
A request was summed three times on that thread: by a CRC of its RESP, by a chain of hashes over its words for the receipt, and by a CRC of the node's own form. A skeleton with binary requests, no names and no checksum had parsed and drafted in 280 ns, against 0.8.0's 760.

## Options

| Design | Verdict |
|---|---|
| The library learns the layouts, and sends the sequencer's own form with offsets | Not built. The node must still check each offset and each record, since a client is not trusted. Each library would need a cache of layouts, and a way to rebuild its unanswered writes. The translation, and its unchecked moment, would only move. |
| Prepared writes, whose names are sent once | Not built. It adds state to each connection, to save the 100 instructions that finding names now costs. |
| A binary parser beside the RESP builder | Not built. Two builders would each need every rule, and the same hash from different words. |
| **Typed words that carry names. RESP is translated to them, and one builder reads both.** | Chosen. Nothing in a request can be stale, and the two kinds agree by construction. |

The translation refuses nothing. A word that is no number stays bytes, and the builder says so, which keeps each error in one place. Codes and sizes share no first byte, so a clause that is cut short cannot swallow the next.

## One hash in place of two sums

The library's checksum is the XXH3 of the clauses, and that is also the hash which the receipt keeps. So the end-to-end check costs a node only the CRCs of 20 bytes of head and of the `ONCE` clause.

- **A write that names no field** keeps the hash of 0.8.0, so that its copy is known across the upgrade. It pays for both hashes.
- **`123` may be text,** and only a layout can tell. The hash must not depend on one. So a value that is exactly a number's digits travels as that number, and becomes digits again in a `TEXT` field.
- **The hash is compared after the translation,** so damage to the input at any earlier time is found. An error is sent only once the hash holds, or a flipped bit could pass for the client's mistake.
- **The head has its own sum,** so a damaged size is found at once, and an oversized request needs no sum as it is passed over.

This does not close [K991](bugs/K991-damage-outside-the-table.md). The library's bytes are not those that the sequencer checks, since names become offsets and requests become a draft. Each new form is still written a moment before it is summed.

## Each step's gain

These are instructions for a `trading` write in a batch of 24, from `benchmarks/instructions.py`.

| Step | Binary, with sums | RESP, with none |
|---|---|---|
| Before | | 5,766 |
| Binary requests, and RESP translated to them | 4,141 | 6,240 |
| The changes below | 3,612 | 5,457 |
| The sequencer's check of the requests moves to this thread | 3,675 | 5,519 |
| Replying, before | | 186 |
| Replying, with one reply for a run of applied writes | 82 | |

| Change | Instructions saved |
|---|---|
| Records and patches are made in place, a name of four to eight bytes needs no XXH3, and a key's layout is found by the byte in which the patterns differ | About 400 together |
| A client's name is hashed only if the write has a `FORGET`, and its grant is tested inline | About 90 |
| The draft fetches each slot as it hashes the key, and sums slots in three chains | About 40 |
| RESP's verbs are compared four letters at a time, and short names are copied inline | About 250 more, for RESP |

The first translation was a wrong guess: the cheaper hash was expected to pay for the extra pass, and RESP got 8% slower.

## Times

These are three runs in turns on a 32-core EPYC, with a million keys, logs in memory and floods of 2 s among four stand-ins. The host disturbed the first run before the change, and the second of both. The new commit also has a new cipher and sequencer, so only the times of client threads are this change's.

| ns a write | Before: RESP with no sums | Now: the same | Now: binary with sums |
|---|---|---|---|
| Receiving, parsing and drafting alone, in `path_benchmark` | 1,459, 1,409, 928 | 993, 1,487, 958 | 729, 1,092, 724 |
| Four client threads of a flooded primary, with the kernel | 1,687, 1,716, 1,668 | 1,648, 1,669, 1,560 | **1,192, 1,205, 1,180** |
| Million writes a second in that flood | 1.95, 1.64, 2.20 | 2.37, 1.89, 2.35 | 2.76, 1.86, 2.47 |

**The goal of 700 ns is missed.** Four threads would now be full at about 3.4 million, and 4 million needs five or more. They were 56 to 82% busy, and another stage was the limit. Their batches were of about 55 writes, against 80 to 250, so a full thread should do a little better.
RESP runs 4% fewer instructions than before, but alone it is no faster: 958 against 928 ns in the calm runs.

The skeleton's 280 ns is the roofline. Of the 3,675 instructions, the draft takes about 1,100, the builder 1,450, the CRCs of request and draft 250, the hash 170, and the connection and batch 600. About 460 ns appear only in a real node, and were not profiled there. The kernel and lines that other cores hold are the likely causes.
The next step is to draft straight from the binary words, and to make the sequencer's form only when it asks for it. That removes a copy and two CRCs.

On a busy Xeon, the C++ library's thread took 906 ns for a `trading` write, against 1,625, in one run of each. Python pipelined 385,000 writes of two clauses a second there, and 336,000 records.

## The first hop

The goal for `send_to_serve` at 500,000 writes a second is 90 µs, and 200 at p99. [A trace](../experiments/first-hop-trace.patch) timed each write until its admission, with 8 replicas, four writers and eight connections. These are the medians of three runs, in µs.

| Until the write is | As it was | Writers read the clock for each connection |
|---|---|---|
| Taken up by its writer, from its due time | 18, 18, 17 | 8, 8, 8 |
| Encoded | 0.7 | 0.7 |
| Seen by the client thread's `epoll`. The writer's `send` takes 8 to 9 of these. | 15, 15, 14 | 11, 13, 12 |
| Received, built and drafted | 12, 11, 11 | 8, 9, 8 |
| Admitted by the node thread | 7, 6, 6 | 8, 5, 6 |
| All of that | 59, 56, 55 | 45, 44, 46 |
| **Served, p50** | **152, 150, 154** | **152, 137, 137** |
| Served, p99, which follows the host's stalls | 893, 1,049, 926 | 1,311, 451, 307 |

**Binary requests gained nothing here:** with RESP, a write was served after 154, 154 and 152. At this rate a batch has two or three writes, and a client thread spends 7 µs on each write, nearly all of it for the batch and its system calls.

| Try | p50 | Verdict |
|---|---|---|
| The benchmark's writer reads the clock for each connection | Above | Kept. **This mends the instrument, and is no gain of the product.** A write that fell due during another connection's `send` had waited a whole turn more. |
| A client thread takes requests before answers | 199, 209, 152 | No gain |
| It takes answers at most every 200 µs | 287, 369,099, 145 | The first two runs fell behind. It may gain a few µs, but delays every answer. |
| It spins with no `sched_yield` | 1,196, 158, 614 | Worse. Another thread seems to need its core. |
| One writer for all eight connections, with the old clock | 209, 219, 209 | In the one run that was traced, writes waited 111 µs for that writer, and took 23 from there. |

So most of what had been called TCP's 45 µs was a sender's wait for its own system calls. With TCP, the first hop's floor is about 25 µs: 10 to cross, 10 to receive and draft, and 2 to 6 to hand over. About 92 µs lie after the admission, which is already over the goal. So that is missed, and no change to the first hop can meet it.
