# What the fixes of 0.6.0 cost

Release 0.5.1 (fe1c635) and the fixes up to "Name the local user of each write" ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. The host withheld at most 0.13% of the time.
That code has every fix on the path of a write or a read: [K1](bugs/K1-damage-decides-a-write.md), [K2](bugs/K2-damaged-value-served.md), K5, K32, K33, K37, K55 and K84. They were measured together, so a share for each is an inference from the stages.

    tidecast lab up --dir LAB --memory 768MiB --memory-disks 6GiB --replicas 8
    tidecast bench --dir LAB --seconds 5 --workload trading --writes 5000000 --reads 100000 --writers 2
    tidecast bench --dir LAB --seconds 5 --workload trading --writes 500000 --reads 1000000
    taskset -c 5 build/table_benchmark

| Figure | 0.5.1 | With the fixes |
|---|---|---|
| Most writes a second, in millions | 1.86, 1.80, 2.04 | 1.17, 1.18, 1.21 |
| The sequencer's ns a write | 395, 391, 319 | 849, none, 820 |
| The primary's thread | 461, 383, 306 | 581, 608, 587 |
| A standby | 467, 503, 456 | 695, 636, 656 |
| A replica | 467, 442, 369 | 477, 421, 422 |
| At 500,000 writes/s: median `send_to_serve`, µs | 103, 99, 93 | 110, 108, **770** |
| Reads refused there, % | 0.016, 0.019, 0.012 | 0.011, 0.013, **0.13** |
| A local read there, made alone, ns | 863, 775, 815 | 1,103, 1,023, 1,615 |
| A still table, ns a check of whole values, one a call | 412, 341, 329 | 416, 358, 402 |
| The same, 16 a call | 217, 196, 181 | 324, 280, 324 |
| By range, 16 a call | 107, 99, 87 | 275, 238, 269 |

- The most writes fell by 36%. The sequencer now sets the limit, at twice its cost, and it is the stage that verifies whole entries (K1). The other stages handle smaller batches at the lower rate, which may be why they cost more for each write.
- A range costs nearly as much as a whole value, since all of the entry is verified (K2).
- In the third run the machine's cores waited 2.4 s for the host, against about 0.4 s in the others. That may explain its lag of 770 µs, but it was not traced.
- The second run's report has no sequencer and no time for the client threads, as if the role had moved to a voter without a sequencer core before the run. Its logs were not kept, so an election during the load is not ruled out.

## With the later fixes

The same commands ran again, in the same way, on the code that also has the subtotals of large values (K2), parity in slots and the header (K170, K193), the check of what a put replaces (K164),
the wider body hash (K19), the stride of the index (K38) and the mark after a pause (K109). The host withheld at most 0.32% of the time. After the loads, `lab stop` or `lab kill` ended nodes, and the time is that of `lab start` and `lab wait`.

| Figure | 0.5.1 | With the fixes |
|---|---|---|
| Most writes a second, in millions | 1.88, 1.86, 1.87 | 1.21, 1.15, **0.97** |
| The sequencer's ns a write | 310, 364, 395 | 829, 866, 1,029 |
| The primary's thread | 403, 356, 381 | 579, 725, 755 |
| A standby | 465, 500, 501 | 642, 772, 830 |
| A replica | 457, 415, 471 | 460, 532, 478 |
| At 500,000 writes/s: median `send_to_serve`, µs | 99, 92, 105 | 195, 125, 162 |
| Its p99 | 238, 205, 274 | **2,130, 1,819, 1,540** |
| Reads refused there, % | 0, 0.003, 0.049 | 0.020, 0.058, 0.010 |
| A local read there, made alone, ns | 855, 839, 839 | 1,567, 1,167, 1,583 |
| A still table, ns a check of whole values, one a call | 346, 369, 332 | 373, 374, 386 |
| The same, 16 a call | 202, 220, 196 | 293, 287, 292 |
| By range, 16 a call | 101, 109, 101 | 250, 240, 258 |
| A standby serves after a clean stop, ms | 124, 129, 115 | 152, 132, 129 |
| After a kill | 2,055, 2,065, 2,062 | 2,138, 2,085, 2,309 |
| A killed replica | 565, 615, 682 | 551, 568, 830 |
| All nodes, after all were killed | 4,145, 4,138, 4,133 | 4,147, 4,086, 4,190 |

- The p99 is seven times that of 0.5.1 in every run. It was not traced, and the first comparison did not record it, so no fix can be named for it.
  A later search of the changes found no new timer or sleep on a write's path. In a lab of five nodes on eight shared cores, writes waited for nothing, and the primary's thread was 69% busy at 250,000 writes a second, against 40% in 0.5.1. That points to queueing, but the lab was too noisy to show the p99.
- No run had an election or a wrong answer.
- The libraries' costs, such as one more `recv` for each read (K180), are not in these figures, which use the benchmark's own connections.

## With the shadow and the twins

The same commands ran on 540fc14, which also has the writer's shadow (K204), the header's twins (K218, K237), the standby's shorter turns (K39) and `last-batch` (K171). The host withheld at most 1.1% of the time.
The last column is an earlier comparison, at b442d93, before three prefetches of the shadow were mended. Release 0.5.1 then carried 1.68, 1.61 and 1.77 million.

| Figure | 0.5.1 | 540fc14 | b442d93 |
|---|---|---|---|
| Most writes a second, in millions | 1.82, 2.02, 1.93 | **0.79**, 0.89, 1.03 | 0.67, 0.82, 0.75 |
| The sequencer's ns a write | 375, 289, 312 | 1,271, 1,125, 963 | 1,501, 1,218, 1,335 |
| The primary's thread | 418, 388, 337 | 883, 783, 628 | 1,057, 862, 932 |
| A standby | 482, 452, 477 | 995, 990, 789 | 1,321, 1,081, 1,197 |
| A replica | 430, 465, 341 | 641, 614, 617 | 955, 718, 812 |
| At 500,000 writes/s: median `send_to_serve`, µs | 104, 92, 97 | 211, 369, **745** | 860, 672, 160 |
| Its p99 | 295, 209, 217 | 1,835, **2,294**, 1,917 | 4,129, 2,359, 1,933 |
| Reads refused there, % | 0.038, 0, 0 | 0.016, 0.040, 0.001 | |
| A local read there, made alone, ns | 847, 791, 815 | 1,135, 1,135, 1,023 | 1,727, 1,535, 1,647 |
| A still table, ns a check of whole values, 16 a call | 220, 185, 187 | 297, 306, 279 | 317, 296, 337 |
| By range, 16 a call | 106, 95, 96 | 244, 267, 244 | 277, 261, 293 |

The times to restart are from the comparison at b442d93, in ms.

| Until all serve | 0.5.1 | b442d93 |
|---|---|---|
| After a standby's clean stop | 130, 162, 123 | 176, 176, 159 |
| After a standby's kill | 970, 4,080, 2,110 | 2,411, 2,432, 2,329 |
| After a replica's kill | 759, 672, 612 | 690, 658, 688 |
| After all were killed | 4,306, 5,391, 4,084 | 4,982, 5,313, 5,125 |

- No run had an election or a wrong answer. The fixes were again measured together.
- A later comparison, at ae3eed5, met a host that withheld 6 to 12% of the time. It gave 0.68, 0.68 and 0.84 million writes a second, against 1.31, 1.57 and 1.56, and both releases had needless elections.
  It then killed the primary ten times with 1.5 million writes a second offered. That ended only once, when the host was quieter, with all nodes serving within 8.2 ms of each kill.
  In another run a restarted voter was still catching up when the benchmark gave up. The third, and all three of 0.5.1, ran out of their five minutes. None was traced.
