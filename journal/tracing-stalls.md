# Tracing the stalls of node threads

**Problem.** Healthy primaries were deposed (K992), and nodes refused again some 50 ms after a fail-over (K996). Nobody had traced either.

**Method.** Five voters ran on five cores of a virtual machine with a load average of 100 to 180. All their other threads and the load shared a sixth core. `perf record --switch-events` on the voters' cores shows each time that a node thread left its core, whether it slept or was preempted, and by whom.
A gap in samples of `cpu-clock`, taken every 250 µs, shows time that the hypervisor took. The load was 30,000 `trading` writes a second, with disks in memory.

| Run | Node threads | Seen |
|---|---|---|
| 20 freezes in 21 s, through the lab's switch | Yield | Two gaps of over 2 ms on the voters' cores, of 2.9 ms. Every long refusal was the freeze itself, whose signal came late from the crowded core. |
| 12 deaths in 72 s, through a bridge | Yield | Running nodes slept on a mutex 43 times, and once on the address space's lock, in `brk`. One of those sleeps held a new primary for 2.4 ms, 120 ms after the fault. |
| 30 handovers in 20 s | Spin | Four sleeps on a mutex, of up to 4.8 ms. Four gaps of up to 1.8 ms. No preemption of over 1 ms. |
| 4 deaths | Spin | One sleep of 1.7 ms. Unbound kernel workers took a voter's core for 1.4 ms, and the primary's for 4.1 ms. An unnamed task took the primary's for 3.7 ms. None came within a second of a fault. One needless election followed 4 ms after `perf` itself had moved to the primary's core to end. |
| 30 handovers in 36 s, after the fix, with other programs on the voters' cores | Spin | One sleep on a mutex, of 0.1 ms. Over 900 preemptions of more than 4 ms, and 66 needless elections. In the 30 ms before 60 elections, another program had taken the primary's core for over 3 ms. The load reached 8,000 writes a second. |

A debugger then listed every mutex that a primary's node thread took under load. Of about 2,600, all but some 60 were for the disk's statistics.

## Causes

| Cause | Whose | What was done |
|---|---|---|
| The node's thread waits for a lock whose holder has lost a shared core. | The product's | Fixed, as [K1141](bugs/K1141-node-waits-for-the-disk-s-threads.md). |
| Three of the node's threads may run on its core. | The product's | Fixed, as [K1142](bugs/K1142-threads-off-their-cores.md). No trace caught them there. |
| Kernel workers and other programs take the primary's core. | The host's | The guide now names the work queues. |
| The queue of log lines has a mutex too, and `brk` waits for the address space. | The product's | Left. The first was never seen to block, and the second once. |

The first cause fits both bugs. In the lab, a killed primary frees its memory and starts again on the background cores, which all voters share, so a holder of those locks is most likely to lose its core just then.
But the timing of K996 was not reproduced, and that cause cannot reach the plain replica that refused in one of its reports. The one run after the fix was too disturbed to compare, and the rate was a thirtieth of the benchmarks'. So both bugs stay open.

## Wrong guesses

- The old primary's exit was not seen to take a voter's core, or to hold one in the kernel.
- The mutex was not that of the log lines.
- The silence was not made longer. That would hide the product's causes, and slow every fail-over of a frozen primary.
