# K1120: on saturated cores, sleeping nodes refused every read for minutes

Status: open.

## Found by

CI, in `test_it_tells_the_story_on_one_screen[strict]`. A model traced it.

## How it showed

The demo runs six nodes and the benchmark on two cores, with a bound of 1 ms. After its burst of lost frames, the benchmark waited 120 s for a node to serve once, and gave up with the reason `gap` or `silent`.
That happened again in the third run by hand. In another, the primary and all five followers refused for 30 to 38 s on end, with no lag, and served again as soon as the load ended.

## Cause

The burst only started it. Writers then had a backlog, and the cores were never idle again.

- **A node's own thread waited its turn behind the node's other threads.** A proof passes through three such threads, and each wait for a core counts against the bound. The primary's ran for 2.8 s and waited for 15 s, while 14 to 18 threads were ready to run.
  A node served only when all those waits happened to be short.
- **The benchmark took one of the two cores.** Three of its threads woke every 20 µs, and the kernel shares cores equally between its session and the lab's.

Release 0.7.0 had both faults: it once took 12.8 s to serve after this burst. [Pings](../pings.md) made the lucky moments rarer, since a bound now needs a prompt round trip in the last 3 ms, and not in the last 300.

## Fix

It is fixed in part. With `idle = "sleep"`, the node's thread lowers its nice value by 5 once the node has started. Threads that it starts later do not inherit that. The systemd unit allows it with `LimitNICE=`, and a node that is refused says so and runs as before.
A thread that polls is left alone, since it would starve the others.

**What remains.** On two cores that nothing else used, three strict demos then passed in 204 to 254 s, and five more were stopped unfinished after about as long. Single recoveries still took up to 33 s of the 120 allowed. On cores that other tests shared, it failed 4 runs of 7.
In one more run on shared cores, the voter that the demo had killed was not answering again in time. The priority makes that likelier, and was kept because every node's refusing is worse.
The backlog of writes keeps the cores busy, and nothing slows writers when nodes refuse for want of a core. [A rule that does](#slowing-the-writers) helped in only some runs.

## Test

`test_the_thread_of_a_sleeping_node_goes_before_its_others` fails without the fix. `Priority.RisesForTheCallerAloneOrSaysWhyNot` covers the call.
The strict demo shows what remains in some runs. Only those two failures of it are expected, and its load, rates and limits are unchanged.
The simulator has no scheduler that threads of one node share, so it cannot show this.

## Cost

On saturated cores, the log, the clients and a node that restarts there get less time. Two cores still refuse most reads at this load and bound, as [they always did](../operating.md#the-demo-on-two-cores).

## Tries and wrong guesses

Each figure is how often one follower began to serve in 7 s, as the range over five followers in three runs. The host was heavily loaded, so only large ratios count.

| With 25,000 writes a second offered, and the benchmark waking every 20 µs | Times |
|---|---|
| Release 0.7.0, in six runs | 55 to 2,600 |
| Before the fix, in six runs beside those | 6 to 182, and 0 in a seventh |
| Before the fix, with no pings and 0.7.0's long bounds | 4 to 766 |
| Without repeating an unanswered ping | 55 to 236 |
| A scheduler's slice of 100 µs for the node's thread | 218 to 740 |
| Nice value -5 | 229 to 951 |
| Both of those | 440 to 794 |
| Nice value -10 | 2,266 to 3,425 |

| With 60,000 offered, and waking every 200 µs | Times | Writes a second |
|---|---|---|
| Nice value 0 | 300 to 1,120 | 15,000 to 18,000 |
| **-5** | 1,193 to 2,751 | 21,000 to 25,000 |
| -7 | 2,530 to 3,543 | 16,000 to 18,000 |

- The first guess was a gap that was never repaired. Gaps came from rings that overflowed again and again, and each was repaired.
- The second was that pings alone were to blame. Without them the worst run was as bad.
- At -10, a voter took 8 s to restart beside the others, in place of 2 s, and the demo's fail-over scene took up to 134 s.
- Lowering the other threads instead would need no privilege, but would put the log behind every other program on the host.

### Longer naps in the benchmark, taken back

With [this patch](../../experiments/slower-benchmark-naps.patch) as well, the burst passed 34 runs of 34, and its slowest of 102 recoveries took 1.3 s. A tester judged that it lightens the load of the test that had failed, so it is no fix.

### Other priorities, with the benchmark as it was

These are the seconds until all nodes had served after each burst. Eight labs ran at once, each on two cores of its own, while builds filled the host's other cores.

| Nice value | With the usual slice | With a slice of 100 µs |
|---|---|---|
| 0 | 1.9, 5.4, over 120 | 9.4, over 120; 0.4, 9.3, over 120 |
| -2 | | Over 120 in both labs |
| -3 | 4.2, 18.8, 14.2 | |
| -5 | 1.5, 25.2, 22.8 | 0.1, 75.2, 3.8 |
| -8 | 0.2, 1.4, 0.4 | At most 2.7 in six |
| -10 | At most 0.6 in twelve | At most 0.5 in three |
| -13 and -17 | At most 0.1 in six | Under 0.1 in three |

From -8 down, half of the labs then took over a minute to restart a killed voter. One such voter had threads waiting in the kernel for an RCU grace period, which a starved thread can hold up. So -5 stays.

### Slowing the writers

In [this patch](../../experiments/slow-writers-for-proofs.patch), a follower that keeps up with the log but has no proof reports its present intake as its capacity, so that the pace falls until it serves.
Six sleeping nodes and the benchmark shared two cores for 5 s at the demo's load, in turn with and without it, while builds at a low priority used those cores too.

| | Refused, % | Writes a second |
|---|---|---|
| Without | 99, 64, 87 | About 10,000 to 20,000 |
| With | 23, 99, 25 | Under 5,000 in the two better runs |

So it took most of the writers' rate, and one run in three was no better. By reading, it would also hold a cluster at the pace's floor whenever its nodes refuse for a reason that writers do not cause, such as a slow link. It was not kept.
