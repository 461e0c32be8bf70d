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
- The time to restart has not been compared.
