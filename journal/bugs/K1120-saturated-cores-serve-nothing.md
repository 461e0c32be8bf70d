# K1120: on saturated cores, sleeping nodes refused every read for minutes

Status: fixed.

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

With `idle = "sleep"`, the node's thread lowers its nice value by 5 once the node has started. Threads that it starts later do not inherit that. The systemd unit allows it with `LimitNICE=`, and a node that is refused says so and runs as before.
A thread that polls is left alone, since it would starve the others.

On the cores of a sleeping lab, the benchmark's idle threads wake every 200 µs. The demo, its test, its rates and its limits are unchanged.

The burst's step then passed 34 runs of 34, and its slowest of 102 recoveries took 1.3 s. The whole strict demo passed 9 of 9.

## Test

`test_the_thread_of_a_sleeping_node_goes_before_its_others` fails without the fix. `Priority.RisesForTheCallerAloneOrSaysWhyNot` and `Seating.ThreadsAmongASleepingLabsNodesWakeSeldom` cover the parts.
The simulator has no scheduler that threads of one node share, so it cannot show this.

## Cost

On saturated cores, the log, the clients and a node that restarts there get less time. Lags in a sleeping lab are measured to 200 µs. Two cores still refuse most reads at this load and bound, as [they always did](../operating.md#the-demo-on-two-cores).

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
