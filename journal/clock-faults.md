# Clocks that misbehave

**Problem.** A replica kept the most lenient bound on the primary's clock for a whole epoch, and clamped proofs that lay in the
future to the present. After its clock was held for 1 s, frames that were 500 ms late passed for fresh. The clamp hid the very
evidence of the fault.

**Options.**

| Option | Why it is or is not enough |
|---|---|
| Use only the newest bound | One slow probe would then refuse reads for a whole interval. |
| Check stamps against the bound | It finds a hold within one frame, but not one that late frames hide. |
| Let bounds expire | It ends every fault, but only after 0.3 s. |
| A second clock, such as `CLOCK_BOOTTIME` | Not built. It sees a suspend, but a hypervisor can hold both. |

The second and third are used together. A bound lives for three probes, which costs at most 150 µs of the millisecond in drift
allowance, and leaves two intervals for retries under loss.

**One fault against drift.** Refusing for a fixed time after any evidence would turn one jump of the primary's clock into an
outage everywhere. So the first fault costs a round trip, and only a second within a bound's life costs that life.

**A wrong guess.** I reasoned that a primary whose clock is held can only make replicas refuse early. The simulator disagreed in
one seed of 6,000. A deposed primary woke from a hold and answered a probe, and the replica carried that bound *backwards* to a
stamp from before the hold, which placed it late by the length of the hold. A bound now proves only stamps that follow its answer.
The bound that it displaces is kept for the marks in between, or a lagging replica would pause at each better probe.

**The planted bug escaped at first.** With expiry removed, 2,000 seeds passed, because the stamp check alone caught every hold.
The simulator now delays a third of held nodes' frames by just the length of the hold, and `keep-clock-bound` fails at seed 76.

**The lab.** A time namespace cannot be changed once a process is in it, so it cannot hold a running node's clock. A preloaded
library can. Its clock only ever lags the machine's, since local readers keep the machine's and would be misled by a deadline
from a clock that is ahead. A jump ahead is staged as a lag that is then taken back.
