# Sealing on other cores, and opening in place

**Problem.** A primary stopped at 2.0 to 2.4 million `trading` writes a second. Its node thread showed 370 to 470 ns a write, of which the cipher took 145 to 220, and its sender 350 to 425 ns of kernel time.
Four million leave each serial stage 250 ns. [The cipher](wide-cipher.md) came first.

## The floor of sending

A bare loop sent jumbo frames in eights over a veth pair. Cells are µs a frame, as the range of six runs on an idle EPYC of family 25, and one run on a Xeon. A frame holds 44 such writes.

| The far end | EPYC | Xeon |
|---|---|---|
| Nothing listens, as with a NIC | 2.8–3.5 | 1.2 |
| A packet ring that nobody reads | 3.9–5.3 | 2.0 |
| That ring with six readers, as in the lab's switch (four on the Xeon) | 4.5–5.5 | 3.0 |
| The readers flush each frame from their caches | 4.1–6.1 | 2.9 |
| A ring of 128 slots, not 2,048 | 4.9–6.9 | 3.4 |
| Two threads send at once, in no order | 2.4–2.9 | 2.1 |

So one sender needs 100 to 125 ns a write in the lab, and 65 to 80 without its far end. **The 350 to 425 ns were a misreading.** An idle sender polls with `sched_yield`, which is kernel time too. `INFO` now gives its busy time.

## Options

| Option | Verdict |
|---|---|
| Several threads seal and send, and receivers put frames back in order | Not built. It would halve a stage that is not the limit, and every real loss would wait for that buffer. |
| Several threads seal, and take turns to send | Not built. Past the qdisc, Linux gives each core's frames their own queue on a NIC, so turns keep no order on a real wire. |
| The node thread copies each frame for a sealer | Not built. The copy writes the same foreign lines that sealing does. |
| **Sealers read the ring, and one sender makes every call** | Chosen. The sender also sends straight from the queue, where it used to copy each frame. |

The node thread still chooses each nonce, and writes only a header and a pointer. The risk is a sealer that stops, and later seals bytes that have changed. So the sender checks that the queue is still open after a frame is sealed,
and the node thread shuts the queue before it can cut its log back. If it then seals a frame itself, the nonce and the bytes are the same, and so is the frame.

`link_benchmark` times such a stream with nothing else to do. Cells are the ranges of three runs on a busy Xeon, in ns a frame.

| `sender_cores` | MTU 9,000: the node thread | A sealer | The sender | MTU 1,500: the node thread | A sealer | The sender |
|---|---|---|---|---|---|---|
| None | 4,800–4,990 | | | 2,160–2,310 | | |
| 1 | 2,800–3,120 | | 3,030–3,570 | 1,170–1,270 | | 1,370–1,680 |
| **2** | **360–470** | 2,740–2,900 | 2,970–3,770 | 360–460 | 1,100–1,120 | 1,400–1,580 |
| 3 | 410–520 | 1,390–1,640 | 2,870–3,940 | 400–440 | 620–660 | 1,410–1,540 |

A third core gains nothing, since the sender is then the limit.

## Opening in place

A follower decrypted each frame into a buffer, and copied it to the ring. It now decrypts the marks first, and if they name the very next byte of the log, the rest goes straight to its place.
The marks are not yet authentic then, but that place holds nothing. Any other frame takes the old way. Decrypting every frame there and moving the stray ones was rejected: the ring is mapped twice, so `memmove` cannot see an overlap.
The simulator fills each place that a forged frame could get with rubbish. With the test of the position taken out, 22 of 150 seeds failed.

On the busy Xeon, a standby that applies nothing took frames in for 141 and 143 ns a write before, and 125 after. A third pair gave 134 and 107. Other runs were too disturbed to count.

## In a lab

`experiments/free-primary.patch` makes deciding free, and four stand-ins apply nothing. **No answer is checked**, and all logs are in memory. The machine was an idle EPYC of family 25, and old (`b41821c`) and new took turns three times.
Each figure is the median of nine windows of 150 ms. Eight client threads take `trading` writes of 199 bytes.

| Code | `sender_cores` | Million writes/s | Node thread, ns | Sealer | Sender | A standby |
|---|---|---|---|---|---|---|
| Old | None | 1.22, 2.08, 1.93 | 576, 481, 518 | | | 393, 353, 271 |
| New cipher | None | 3.13, 2.98, 3.03 | 320, 336, 330 | | | 271, 284, 291 |
| Old | 1 | 2.68, 3.04, 2.92 | 372, 287, 342 | | | 321, 276, 286 |
| **New** | **2** | **4.56, 4.49, 4.40** | **186, 205, 196** | 108, 179, 177 | 157, 147, 171 | 153, 194, 208 |

In the last row flow control held writers back for up to a fifth of the time, and the client threads were about three quarters busy.

To need no clients, the primary also submitted the same batches again for ever. Their size differs from run to run, so these cells are MB/s of log.

| Variant | Old | New |
|---|---|---|
| No `sender_cores` | 598, 564, 553 | 349, 441, 593 |
| 1 | 591, 625, 498 | 718, 692, 662 |
| 2 | | 815, 821, 821 |
| 3 | | 834, 826, 930 |
| 2, without opening in place | | 808, 757, 690 |
| 2, and followers prefetch the ring for writing | | 801, 867, 749 |
| 2, and followers prefetch only a frame's first KiB | | 818, 826, 910 |
| Whole records of about 450 bytes, with 1 and with 2 | 591, 564, 573 | 761, 771, 938 |
| An MTU of 1,500, with 1 and with 2 | 263, 258, 255 | 247, 252, 259 |

The first row is worse in two runs, against the table above, and I did not find why. With two cores or more the followers' pace is the limit, and at 1,500 it was before too. Neither prefetch was kept.
Opening in place gave a higher rate in each run, but on this processor the standby's time for taking frames in did not show it: 111 to 134 ns for 200 bytes, against 122 to 130.

**A lab of eight real replicas gained nothing**, with every answer checked: 1.30, 1.29 and 1.39 million, against 1.29, 1.27 and 1.47. Its one sequencer was 89 to 99% busy, and its standbys 94 to 99%.
At 500,000 writes a second, a lone write took 127, 122 and 112 µs at p50, against 128, 109 and 105. At p99 it took 279, 279 and 242, against 246, 229 and 215. Those labs had no `sender_cores`, and a small frame costs only 45 ns more,
so I take that for the host, which kept the new runs waiting longer. It was not timed again.

## Why the free table had fallen to 2.2 to 2.6 million

It [once carried](outside-the-table.md) 3.7 to 4.5 million with a sender, and a node thread took 194 ns. The old code above carried 2.7 to 3.0, at 287 to 372 ns. Two passes over every byte had been added to that thread since:
the [voters' tag](voters-key.md), at 35 ns a write, and the record's sum, at 10 or more. They explain about half of the rise, and the commits were not timed one by one.
The later probes also used the mix 42,28,17,13, whose writes take 240 bytes. The same rate of bytes is then 2.2 to 2.5 million writes, which is what they found.

## What is left on a follower

A profile of that standby on the Xeon, at 2.75 million writes a second, gave these ns a write.

| Decrypting | The second tag | Waiting for the frame's lines | The record's sum, twice | The kernel, for confirmations | All else |
|---|---|---|---|---|---|
| 53 | 15 | 26 | 19 | 37 | About 50 |

Its thread was busy for 201 ns of each write's 364. The other 163 are idle turns, which a profile counts as "all else" and which shrink as the load grows. That is most of the 200 to 300 ns that a standby seemed to spend outside applying and the link.
Confirmations are elastic too: a standby with time to spare answers every frame, and one without [spaces them](spacing-confirmations.md).

Neither was changed. The first sum keeps a damaged record from being confirmed, and the second from being applied after a long wait in the ring, so both stay. Leaving confirmations to the sender [was tried](sending-thread.md) before, and costs every commit a hop.
The primary's node thread still copies each byte into the ring and sums it once, for about 50 ns. Moving that to the sequencer would only lengthen a longer stage.
