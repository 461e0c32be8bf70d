# Letting the replicas set the gap between frames

## The problem

A commit mark rides on the next frame, so close frames show a write sooner. But every frame costs each replica a few
microseconds, and in the lab three replicas and their switch thread share a core. I had tuned one fixed gap
[twice](applying-faster.md#how-far-apart-should-frames-be), and [once had to undo it](bursts-and-backlogs.md#closer-frames-taken-then-undone).

The same commit, on a quieter host of the same kind, showed that no value is right. All figures are for 64 replicas at 1.5 million
`fields` writes/s. Cells hold `apply_to_serve` p50 / p99 in µs, and the share of reads refused. Each is one run of 2 to 5 s.

| Fixed `frame_gap`, `write_gap` | 1 million reads/s | 20 million reads/s, on the replicas' cores |
|---|---|---|
| 40 µs, 570 ns | | 135 / 221, 0.001% |
| 21 µs, 570 ns (the lab's) | 61 / 100, 0.1% | 94 / 573, 0.7% |
| 12 µs, 570 ns | 37 / 68, 0.004% | |
| 7 µs, 570 ns | 26 / 58, 0.004% | |
| 8 µs, 400 ns | 22 / 61, 0.03% | 184 / 755,000, **25%** |
| 5 µs, 400 ns | 19 / 49, 0 | |

So the 50 µs was within reach, and so were the writes and reads together. I had put both misses down to the machine's size. Each needed its own gap.

## Options

| Option | Verdict |
|---|---|
| Document a gap for each kind of load | The host's speed changes by the minute, and a wrong guess refuses a quarter of the reads. |
| Measure the cores as the lab starts | The same, and it cannot see readers that come later. Not built. |
| Replicas report their lag | Lag rises with the gap itself, so it has no threshold that means "too close". Not built. |
| Replicas report a backlog | By then they refuse. Not built. |
| **Replicas report frames that they take together** | Two frames found in one turn could have been one, at no cost in lag. It needs no clock and no estimate of cost. |

Three nodes must say so. A replica that catches up disturbs the two on its core, and that must not move the others' lag. A slow core has three.

It is off by default. With a core each there is nothing to gain, and three sleepy replicas could lengthen the lag of sixty good ones.
The fixed gap is `experiments/fixed-frame-gap.patch`.

## Results

On the quiet host, with `frame_gap` 6 µs and 45 µs of slack, in one lab with no change of setting:

| Writes/s | Reads/s | `apply_to_serve` | Refused | Frames/s |
|---|---|---|---|---|
| 500,000 | 1 million | 14 / 22 | 0 | 51,000 |
| 1.5 million | 1 million | 24 / 54 and 22 / 80 | 0 and 0.4% | 43,000 |
| 1.5 million | 10 million | 83 / 143 | 0 | 18,000 |
| 1.5 million | 20 million | 94 / 156 and 89 / 147 | 0 | 15,000 |
| 1.5 million | 28 million, of 40 offered | 125 / 215 | 0.002% | 10,000 |

Then the fixed 21 µs and the new code ran in turn on an older EPYC, whose cores can barely hold this load. Each cell lists the labs in order.
The load is 12 s with `--once` and 1 million reads/s. Bursts and pauses are medians of six and three, in ms.

| Code | Refused, % | `apply_to_serve` p50 | p99, ms | `sequence_to_serve` p50 | Burst | Pause |
|---|---|---|---|---|---|---|
| Fixed | 62, 6.4, 6.3 | 5,308, 274, 172 | 3,825, 143, 7,919 | 14,549, 373, 279 | 26, 24, 34 | 278, 407, 450 |
| 45 µs of slack | 14, 11, 0.5 | 324, 307, 197 | 60, 40, 0.6 | 532, 520, 406 | 47, 41, 5.0 | 294, 327, 136 |
| | | | | | | |
| Fixed | 54, 2.8, 4.4, 0.4 | 868, 209, 256, 98 | 6,107, 42, 16, 0.6 | 1,130, 295, 365, 174 | An election, 23, 20, 4.7 | 411, 143, 442, 116 |
| **30 µs of slack** | 0.9, 2.8, 0.7, 0.04 | 240, 244, 156, 130 | 0.7, 4.8, 0.6, 0.5 | 373, 410, 332, 260 | 5.3, 5.2, 5.2, 5.1 | 120, 298, 120, 119 |

The first fixed run of each series met a much busier host than the rest.

- **On slow cores it trades the median for fewer refusals.** Where the fixed gap happened to hold, its median was 98 µs against 130. The
  gap follows the slowest core of twenty. We accept that, since a refused read blocks a trade.
- **45 µs was too much.** Frames then filled. I take it that a record cut across two frames waits a whole gap for its end.
  With 30 µs they stay just under full at this rate.
- At 500,000 writes/s the median there was 33 to 48 µs, against 33 to 36 with the fixed gap.
- Adding 8 million reads/s collapsed that machine with either: 77 to 96% were refused. No spacing makes a core faster.

Later the newer host was busier, and a local read took 800 to 900 ns in place of 650. There the two ran in turn on three labs. With 1 million reads/s the median was 67, 62 and 63 µs
with the fixed gap, and 95, 57 and 60 with slack: no gain. With 14 million, 41, 34 and 4.8% were refused against 3.4, 12 and 12%. **The low lags above need a quiet host.**

## A lossy replica counted as the third

With 30% loss at one replica for a minute, the others' median rose by 12, 2 and 54% in three runs. The host drifts that much in a minute, so I alternated
2 s of loss with 2 s of calm, five times in each lab. It still rose by 4 and 13%. The lossy replica counted clumps between its gaps, and I take it that with the two on its core
it made three. A gap now starts the count again. In turn with those two labs, the median then fell by 7 and 2%. It fell by 8% in turns of 15 s, but one
unbroken minute still had it 37% above the 3 s before.

## How many frames are a clump

Two labs each, in turn, while the newer host was busier than above.

| Mean frames a turn | 1 million reads/s: p50 | 20 million reads/s: refused |
|---|---|---|
| **1.25** | 53, 38 | 0.06%, 0.3% |
| 1.5 | 38, 61 | 0.1%, 0.8% |
| 2 | 32, 44 | 0.01%, 2.2% |

I expected a higher threshold to lower the median. If it does, the host's noise hides it, and the worst run grew with it. The first choice stayed.
