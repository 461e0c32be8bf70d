# Two networks

## The problem

One switch stopped every read and write. Market-data feeds send everything on an A and a B line. The goal was that losing
either network, or different frames on each, costs no refusal and no repair request.

Taking the first copy of each frame is not enough. If A loses frame n and brings n + 1 before B brings n, the receiver sees
a gap, and a standby sends a NACK almost at once.

## Options

| Option | Why not, or why |
|---|---|
| A longer hold-off before every NACK | It slows every repair, on one network too, and still guesses at the skew. Not built. |
| Tell the repair rules how far each side has delivered | The protocol would have to open every second copy for its marks, and the simulator would need two networks. Not built. |
| **Put the copies in order below the protocol** | Chosen. The protocol sees one link that loses less, and does not change. |

Ordering needs a receiver to know that it has missed a broadcast. One counter numbered all of a sender's frames, those to
other nodes too, so its gaps meant nothing. Broadcasts now have a serial number of their own. A frame that is ahead stays in
its receive ring, so nothing is copied, until the other side brings the missing one, brings a later one, or two heartbeats pass.

## Sealing twice

The tag covers the MAC addresses, which differ between the sides. Sealing both copies under one nonce would give away GCM's
authentication key. Taking the addresses out of the tag would let a replayed frame redirect unicasts. So the side is the nonce's
lowest bit, and each copy is sealed. A receiver drops the second copy of a data frame by its header. It decrypts one in 16, and
every frame of another kind, so that only authentic frames show a side to be alive or teach an address.

## What failed

The first version ordered frames by their unchecked headers. With 30% of B's frames corrupted, the lab test counted 61 and 87
gaps on the two link types. A flipped bit in the counter made a frame look far ahead. It held B up, and each frame on A began
the wait again, so B's ring filled. A frame that is ahead is now authenticated before it may wait. The same test then counted 0.

Waiting out `ENOBUFS` like `EAGAIN` looked harmless. But a device without carrier returns it for every frame, so a dead side
would have cost the primary 200 µs for each flush. After one wait in vain there is now no other until a frame has left.

## Reopening a link

Opening and closing a packet ring wait for the kernel's grace period, for milliseconds. With two networks the other side is
still serving then, so a thread of each port does both, and the node's thread only swaps a pointer.

## In the simulator

The arbitration was part of the class that keeps the ports open, with its threads. It is now `link::Arbiter`, which has no thread and no clock. In a fifth of the
small runs each simulated node has one, over two simulated links, with real sealing. A model of it would have tested only the model, and damaged frames need
real tags. Faults hit either side or both, a switch can die, and a transfer uses the side whose address the primary gave. It found no fault in the product.

## A side that is alive and unfit

A side counted as dead only when it was silent. One that lost 90%, or all the frames of one node, looked sound until the other failed. Every message leaves on both sides, so a
receiver can count what each side lost with no new frame. It counts for each sender, because ten reports a second from a mute replica vanish beside the primary's stream. A verdict
takes a second, and ten messages or two losses. With 20 messages, a calm replica on slow timers took half a minute to be cleared. With a count alone, a few milliseconds of skew between heartbeats would read as loss. The limit of a tenth is a judgement, and was not measured.

## The cost

A profile of both labs at 750,000 `trading` writes a second showed little on the nodes. A second copy is dropped by its header, whose cache miss is about 3% of a
voter's core. The primary seals and sends twice. Most of the cost is the lab's: the second switch has no cores of its own, so each replica's core copies every
frame twice, and the voters' two switch threads, which otherwise spin, take turns with the other network's. Nothing was changed.

All runs offered 750,000 `trading` writes a second to 16 replicas, for 2 or 3 s. Lags are `send_to_serve` p50 in µs, each with the share refused.

| Commit | One network | Two | Two, with A dead |
|---|---|---|---|
| 5dc1909 | 260 (0.07%) | 446 (0.30%) | |
| 8ca071c | 186 (0.13%), 623 (0.50%) | 47,710 (2.7%, holding 670,000), 1,147 (1.2%) | |
| 9e59f5b | 190 (0.08%), 240 (0.26%), 193 (0.25%) | 877 (0.37%), 1,573 (1.3%), 926 (0.87%) | 180 (0.06%) |

The first pair held 1.13 and 0.89 million when offered more. The later labs pay several times as much as the first, which was not traced. The profile is from a busy machine,
so it does not rule out a cost in the product, such as the wait for the other side.
