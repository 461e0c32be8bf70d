# The lab's switch

## The problem

A write crosses the lab's network three times before a replica serves it: to the standbys, back to the primary,
and out to everyone with the commit mark. All three must fit in 50 µs, and on one machine every delivery is CPU
time taken from a replica. A send on a veth link costs about 2 µs whatever the batching.

All figures are from `tidecast lab floor --bytes 1500 --confirm` on a 32-core VM that was busy with other work
(load average 15 to 100), with the lab at nice -20. Medians repeated within about 2 µs. Tails did not repeat, and
are left out. Two figures in a cell are two runs, taken alternately. Times are µs at p50.

## Switch or bridge, polling or sleeping

32 receivers on 20 cores.

| Fabric | Frames/s | Each receiver | Slowest | Two standbys have answered |
|---|---|---|---|---|
| Switch, polling | 20,000 | 15, 16 | 22, 24 | 12, 11 |
| Linux bridge, polling | 5,000 | 38, 41 | 47, 50 | 49, 51 |
| Switch, sleeping, unpinned | 5,000 | 126, 127 | 287, 324 | 156, 158 |

The bridge is worst where it matters most: the sender copies to every port before it can read a confirmation.

## Who feeds the standbys

Same set-up, `--voter-workers N`. Each such thread takes a core from the replicas.

| Threads for the voters alone | Two standbys have answered | Each receiver |
|---|---|---|
| 0: voters share cores like any replica | 26, 25 | 14, 13 |
| 1 | 18, 17 | 15, 14 |
| **2** | 12, 11 | 15, 16 |
| 4 | 13, 11 | 18, 18 |

A commit needs two standbys, so two threads give all the gain. The lab uses four only when cores are left over.

## One send for each port, or one for each core

With a send for each port, a saturated core spent 85% of its time in `sendmmsg`, spread thinly: about a third
of it before the frame reached the device, and 4% copying it in. So the switch now sends once, to the first of
a core's plain replicas, and a `tc mirred` filter on that port clones the frame to the rest. Unicast frames and
faults still need a send for each port; those sends bypass the filter, so nothing is reconfigured when a fault
is set. The other side is `experiments/switch-send-per-port.patch`.

Each receiver / slowest receiver:

| Receivers | Frames/s | A send for each port | **Mirrored** |
|---|---|---|---|
| 64 on 32 cores | 30,000 | 24 / 40 | 20 / 33 |
| 64 on 32 cores | 50,000 | 24 / 82 | 21 / 44 |
| 40 on 20 cores, four to a core | 60,000 | 22 / 41 | 18 / 27 |
| | 80,000 | 56 / 9,000, frames lost | 20 / 64 |
| | 100,000 | 7,000 / 10,000, frames lost | 40 / 180 |

The rows for 64 are the quieter of two rounds. In the other, the mirrored run at 30,000 gave 205 / 721 and the
per-port runs had their slowest receiver near 2,000, which shows how busy the machine was.

At first any fault put every port on the slow way. One lossy replica of 64 then raised the others' median lag by 11 to 17%, all of it
the lab's doing. Now a thread draws each frame's fates first, and mirrors the frame if none of its ports is struck. Over twelve seconds
of loss, alternating with calm, the others had 45 / 201 µs against 45 / 197.

## Three replicas to a core, not four

The first placement for 65 nodes on 32 cores left 18 cores for 60 replicas. Bare frames are fine at four to a
core, which misled me. Real replicas at 1.5 million writes/s are not: on 9 shared cores, 36 of them refused 59
and 65% of reads, and 27 refused 2% (one run; a second did not come up on the busy machine). A profile of a full
core showed no one thing to fix: the switch took 32%, at 31,000 frames/s, and applying writes most of the rest.
The placement now gives up a client core and a spare core to reach 20. That has not been measured at 64
replicas on a quiet machine.

Two more faults came from five voters sharing their log and client cores: those threads stayed awake by
spinning for 2 and 5 ms, which holds up the others on the core. They now yield.

## Reading one ring from many threads

A prototype had one thread read the primary's ring and publish a cursor to the rest, and freed a slot once
the slowest had sent it. That is one more cross-core hop, and one stalled thread stops every port. Now all read
the ring in place, and the leader frees what lies half a ring behind it. A socket filter keeps unicast frames in
a second ring, so 22 threads do not each fetch four confirmations for every frame. These were chosen by
reasoning; neither was measured alone.

## Bursts

A burst must take the same frames at every node, with no agreement between threads. It therefore starts by the
kernel's arrival stamp in the shared ring, which every thread sees alike. It opens at its first data frame, so
that arming one on an idle cluster does not cause an election.

I first let a burst wait for its data frames without limit. When it deafened the standbys under a slow load, the
primary stepped down, and the burst then dropped every election broadcast for ever. It now ends when that
primary asks for votes.

## Small machines

With default timers on 2 cores, 5 sleeping nodes used 60% of the CPU while idle, 17 used 94%, and 65 never
served. `timers.scale=3` brought 17 down to 60% with no read refused. Scales of 4, 7 and 9 did not let 65 nodes meet the
1 ms bound, so the lab lengthens the bound there, and says that it has.

## A sleeping switch thread that saturated

An idle lab of nine sleeping nodes refused 10 to 70% of reads at the 1 ms bound, where 0.3.0 refused 0 to 3.5%. I first blamed a busy machine,
and then the clock bounds that now expire. Both guesses were wrong. A profile showed the lab's one switch thread 95% busy, most of it in waking idle virtual
cores, which takes about 8 µs each. Every heartbeat wakes nine nodes, and 0.4.0 sends about 15% more frames when idle (39,000 a second into the switch, against 34,000).
That took the thread from nearly full to full, and frames queued in it.

| Nodes for each thread | Refused, of 300 reads on one connection | Of 100 reads, a process each |
|---|---|---|
| 9, in 0.3.0 | 3, 0, 0, 0, 0, 0 | 11, 1, 0, 0, 0, 0 |
| 9 | 41, 27, 31, 2, 2 | 62, 33, 12, 1, 10 |
| 5 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 3 | 0, 0 | 0, 0 |

The first runs of the first two rows were taken while the host was slower, so only the later ones compare with the other rows. Five was chosen: it costs about 0.7 of a core more than nine.

## A switch that the nodes starved

On 2 cores, 65 sleeping nodes on a bad network never served, in three runs of three with 0.4.0 and in most with 0.5.0. The switch's two threads had the same share of the processor as each of some hundred others, under 5% in all.
Frames reached the nodes seconds late, and the NACKs that this drew kept them so. A real switch does not compete with its nodes, so a sleeping switch thread now takes the highest `nice` priority.
Seven runs of eight then passed, on a machine that other work kept busy. In the eighth, most replicas turned to donors at once, which had no time to answer.
That was [a fault of the product](starved-primary.md).
