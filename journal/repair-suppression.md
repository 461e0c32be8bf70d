# Suppressing repair

## The problem

When 64 replicas lose the same frames, each can ask for each, and the answers can cause the next loss. Waiting and
merging prevent that, but delay recovery. Three cases pull in different directions: a burst that all share, a few
overloaded replicas, and a network that loses a little everywhere.

All but the overload figures come from a 32-core VM that was busy with other work (load average 85 to 115), with the
lab's priority raised. Trust the counts more than the times.

## A shared burst

The set-up of `testing/cluster/test_repair.py`: 64 replicas on two cores, MTU 1,500, 150 writes/s, 200 frames lost, and repair
timers at 500 times their defaults. The time runs from the last lost frame until every node serves the writes made
before it, to about 50 ms. Each cell is the range of three bursts.

| Lost at | Design | Requests | Frames sent again | Time, ms |
|---|---|---|---|---|
| All 64 | A request for each frame, answered at once | 46,554-57,486 | 20,005-29,462 | 2,407-3,731 |
| | Ranges, asked at once; broadcast, with a linger | 34-57 | 200 | 997-1,102 |
| | **Ranges with a hold-off** | 1-4 | 200 | 956-1,079 |
| The 60 plain replicas | A request for each frame | 29,713-37,078 | 15,587-17,426 | 2,138-2,706 |
| | Ranges with a linger | 60 | 162-165 | 851-911 |
| | **Ranges with a hold-off** | 2 | 162-165 | 874-899 |

The losers are `experiments/repair-per-frame.patch` and `experiments/repair-without-holdoff.patch`.

- Asking for each frame needs about 12,800 requests on paper. It took two to four times that, because the requests
  and repairs overflowed the switch and the rings.
- The linger saves all of the frames. The hold-off saves only requests, and no cost in time showed: in both, most of
  the time is the pacing of one frame each 5 ms.
- Fewer than 200 frames are sent again where a repair joins frames that were not full.

We chose the hold-off, because its requests hardly grow with the replicas, and each is work for the primary's one hot
thread. It has a weak spot: a second burst that began while the first was being repaired drew 61 to 64 requests.

## A few overloaded replicas

At first, whatever two nodes asked for was broadcast. At 1.5 million writes/s on 64 replicas, three overloaded replicas
on one core lost the same frames. Their repairs were broadcast at up to 400 MB/s and overloaded the rest: decryption rose
to 16-21% of a replica's core, one run sent 96,000 to 180,000 repair frames, and acknowledged writes fell to about
1.0 million/s. With broadcasts limited to 2 MiB plus 10 MB/s, the same run held 1.5 million/s.

## A little loss everywhere

The bad-network test gives 64 replicas 5% each of drop, duplication, reordering and corruption, at 300 writes/s with a
100 ms bound. On two cores repair collapsed: 1,687 data frames drew 45,000 repairs, and almost every read was refused.
The test was then slowed tenfold and its load cut to 50 writes/s. That hid a real fault, and has been undone.

The cores were not the limit. With no faults they served every read, though using 1.6 to 1.8 cores. Each node loses a
tenth of the frames, so ideal repair is 7 unicasts for each data frame. Figures are per second, over windows of 3 s.

| | Writes | Data frames | Repairs | Reads served |
|---|---|---|---|---|
| No faults | 300 | 326-340 | 0 | 100% |
| As it was | 31-57 | 60-221 | 2,600-4,110 | Under 1% |
| Steps 1 to 3 | 290-299 | 247-320 | 2,511-3,331 | 78%, then 22% |
| Steps 1 to 5 | 298-301 | 211-224 | 1,436-1,644 | 96-99.6% |
| Steps 1 to 5, AF_XDP, two runs | 214-311 | 212-223 | 635-3,722 | 16%, then 0; 86%, then 18% |
| **Steps 1 to 7** | 297-301 | 213-223 | 1,831-1,930 | 98% |
| **Steps 1 to 7**, AF_XDP, two runs | 292-329 | 205-226 | 1,780-2,472 | 33-83%, with no decline |

The steps were measured in these groups only. Other work had a varying share of the two cores: the load average was 155
for the last two rows, and one AF_XDP run in each pair had no raised priority.

1. **Small losses are unicast until 13 nodes have asked.** About six nodes lose each frame by chance, so nearly every
   repair had been a broadcast. We had guessed that one broadcast is cheaper than six unicasts. It is for the primary, but
   it wakes 64 receivers, and they were what ran out.
2. **Retries go by the stamps that have arrived**, not by the local clock. A node that is behind does not ask again for
   what is already in its queue.
3. **A node with a gap sleeps until its hold-off ends.** It had woken eight times in each hold-off.
4. **The linger follows the standbys' round trip.** After step 3 there were still up to twice the ideal repairs. Stamps
   show a queue towards a replica, but not one towards the primary.
5. **While 20 nodes are asking, frames that are not full wait three heartbeats.** Commit marks then ride on data, and
   deliveries fell from 33,000-41,000 a second to 22,000-23,000. One lossy replica cannot set this off.

That looked finished, but the test still timed out in two of four runs on contended cores, and AF_XDP, which costs the
switch more, showed two slower collapses.

6. **Under strain, losses of up to six frames are unicast, even if a commit waits.** In one run deliveries doubled while
   requests fell, which pointed to broadcasts for standbys that were late.
7. **Retries also wait twice the last repair's delay.** In the other run requests doubled. The switch queues unicasts
   apart from broadcasts, so a fresh stamp does not prove that a repair was lost.

Deliveries then held at 18,000-19,000 a second, with 8 to 11 repairs for each data frame. We did not build a wait for
reordered frames, or a wider slot. One core is too few: it refuses half or more of the reads with no faults, and with them
the writes stall.

The bursts did not suffer. The first table is from step 5; the code before step 1 drew 2 to 4 requests and the same frames.
With default timers, 7 replicas and 100,000 writes/s, the median `all_serving_ms` of nine bursts was 0.40 before and 0.45
after step 7 for `burst`, and 0.86 and 0.88 for `burst-replicas`.

## Scouts for a large gap

With 64 replicas three to a core at 500,000 writes/s, a burst at the plain replicas drew up to 28 requests. A hold-off of
400 µs is no longer than a busy replica takes to see someone else's repair. Now five fixed nodes ask at once for a gap of
64 KiB or more, and the rest wait two to three hold-offs by the primary's stamps, so a stall does not run their time down.
In 40 bursts, each drew 4 or 5 requests. A replica that loses that much alone waits about 0.8 ms longer.

## Serving again after a burst at every node

Logging on each node, in 18 bursts at that load, gave these times after the last lost frame:

| | ms |
|---|---|
| The gap is seen | 0.1 |
| The first node has every byte | 0.9-1.2 |
| The median node serves | 2.4-3.7 |
| The last node serves | 5.1-8.8 |

Replicas serve as soon as the burst ends, since nothing has been committed. They refuse again when its 6,000 writes
commit at once, and three replicas on a core apply them in turn. Timing only each node's longest refusal showed 0.6 ms,
which was false; the benchmark now counts the second one.

Slower repairs spread the commit, but new writes pile up behind them. The median and worst of ten were 6.9 and 15.3 ms
with `repair_slot` at 10 µs, 6.6 and 7.2 at 60, and 5.5 and 6.1 at 90. None meets 5 ms, so the default stayed.

## One replica that keeps losing

16 replicas at 1.5 million writes/s, one losing 30%. Each run alternates 0.6 s of calm and of loss, seven times. Cells are
the change in the others' lag, for each run.

| Design | Repair frames in 0.6 s | `apply_to_serve` p50 | p99 | `sequence_to_serve` p50 |
|---|---|---|---|---|
| Repairs from the primary | 6,000-6,900 | -3, -4, -1% | +9, -1, +8% | +5, +10, +10% |
| **A standby's log, once the loss is chronic** | 530-780 | +3, +1, +1% | +1, -4, -3% | 0, +1, +4% |

The replica refused about 80% of the time under repairs, so little is lost by following a log. p99 differs by more than 10%
between calm runs, so only the alternation makes the cells comparable. At first a replica left the log whenever a few
windows had under four gaps. It flapped, and p99 moved by +2 and +20%; it now stays until they have under two.
