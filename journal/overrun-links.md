# Overrun links

## The problem

On 65 machines, writes at 20 MB/s stalled for 4 s. Their backlog overran the trunks, and the tree
[never recovered](separate-machines.md#the-full-size) while writes went on.

`testing/sim/surge.hpp` rebuilds that: 65 nodes in the same tree, one 40 ms queue for each machine, the same timers and
buffer. It collapsed at the first try, with the real run's signs: 95% or more refused, and repairs at their cap. It also
showed that the repairs displaced the live stream at the standbys, so plain replicas did slow the writes.

## Why it lasts

- A frame that is lost near the root is lost for 30 replicas. Broadcasts for them were capped at 1 MB/s, so each got its
  own copy, through the link that had lost it.
- A replica that misses over 2 MiB turns to TCP. Once outside the buffer it needs more than 20 MB/s to gain anything.
  Sixty need 1,200 MB/s, from four standbys.

## Designs

Seed 1, 20 s after the stall, at full size. "Even" gives every machine 55 MB/s. "Uneven" gives the voters 110, and the
others 55 to 110. A snapshot weighs 100 MB here, not 12 GB, which flatters every run that uses transfers.

| Design | Links | Nodes refusing | Backlog left, MB | Repair frames | Transfers |
|---|---|---|---|---|---|
| As it was | Even | 99% at the end | 314 | 40,592 | 62 |
| | Uneven | 99% at the end | 248 | 87,330 | 88 |
| Repairs broadcast to a crowd, queued ones not sent again, and no pacing | Even | 40-55% throughout | 25 | 17,273 | 0 |
| | Uneven | Over 90% for 13 s; 11% at the end | 0 | 36,907 | 142 |
| **The same, with pacing** | Even | None after 1 s | 0 | 300 | 0 |
| | Uneven | None after 5 s | 0 | 3,374 | 14 |

The middle one is `experiments/crowd-without-pacing.patch`. It keeps the rule that plain replicas never hold a write back,
but they do so anyway, by their repairs. We chose pacing, and bounded it: seven replicas to start it, a floor at the
earlier rate, and a time limit. The numbers seven, 90% and 2,500 retries were reasoned, not tuned.

## What failed on the way

These are from runs at an eighth of the rates, with frames of 1,400 bytes.

- **Pacing by loss alone**, with seven reports for each cut. The rate settled where six replicas were always overrun: 8 to
  27% refused for as long as the backlog lasted. Now two replicas lower it, and by a standing queue, before any loss.
- **Delay taken as each frame is delivered.** That clock reading can be older than the frame, so one negative delay became
  the baseline, and the pace stayed at its floor. It is now taken in the poll.
- **A random wait for transfers that are outrun.** In the lab, 12 replicas behind a 4 MB/s link had not loaded one snapshot
  after 26 s. With the primary giving turns, all 12 had within 11 s.
- **The first lab test shaped the standbys' own outgoing link.** Their confirmations, one for each frame, shared it, and the
  replicas fell out of the buffer. It also showed that writes which wait to be sent push the oldest bytes out of the buffer,
  so a paced primary now takes only 64 frames ahead. The test shapes what each machine receives. The earlier code fails it.

## What remains

Replicas that are cut off for longer than the buffer lasts recover slowly. At an eighth of the rates, on uneven links:

| Cut off for 4 s | Result |
|---|---|
| 33 replicas | All serve after 21 s. Until then the transfers' queues hold writes near the floor: 15 MB/s of 18. |
| 60 replicas | 8% still refuse after 60 s. We think that their donors forward frames and have less room than the writes need; the model's snapshots never time out. |

On even links, an earlier build left 98% refusing 50 s after the second case. No standby there has room for one transfer.
