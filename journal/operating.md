# Running the package as an operator

Until 0.2.0 the unit had only been checked by `systemd-analyze` and imitated with `setpriv`, and no release had been
upgraded. Six `systemd-nspawn` containers on a private bridge, each a fresh Debian 12 with systemd as PID 1, followed
the runbooks: deploy 0.1.0, add TLS, upgrade with `apt` under `torture record`, lose power, switch two nodes to XDP,
replace a voter and purge. The node ran as its own user with `CAP_NET_RAW` alone. The upgrade acknowledged 61,856
writes through two handovers, and every promise held.

| Found | Change |
|---|---|
| With the interface up 8 s after boot, systemd had used its five starts and the node stayed down. | No start limit. |
| Nothing checked a changed setting until the node had been stopped for it. | `serve --check`, also run by the unit. |
| With the default loopback port, `--can-stop` says no on every host but the primary's. | The message and the runbook give the cause. |
| A client without TLS saw only a closed socket, which `import` took for a fail-over and retried. | The port answers in the clear. Doing it in the node serves stock clients too. |
| `find_package(tidecast 0.1)` rejected 0.2.0. | Any later release with the same major number matches. |
| A local reader got `other_clock`. nspawn fakes the boot id, and `ProtectKernelTunables` shows the node the real one. | None: it refuses safely, and a host has one id. It is a stated limit. |

## Old reports in `status`

A node needs the answer to its first probe before it can serve, and the probe carries its report. So the first report is
always a refusal, and stood for up to 100 ms. An extra report would have changed the protocol for a display. Waiting
for every node's next report would have slowed every call. `status` waits only while it holds a refusal older than the
call: with 65 nodes it took 69 ms straight after a start, and 28 ms later on.

## The demo on two cores

Its test took 115 s in one run, because the lab was overloaded: at the 1 ms bound it refused 98 to 100% of reads, on 0.1.0
too. Less load did not help, since the cost is in waking threads.

| Two cores, writes and reads a second | Bound | `timers.scale` | Refused |
|---|---|---|---|
| 25,000 | 1 ms | 1 | 98–100% |
| 10,000 | 1 ms | 1 | 66% |
| 3,000 | 1 ms | 1 | 63% |
| 25,000 | 10 ms | 10 | 0% |

The demo now takes the last row below 8 cores, and says so. Its burst then failed to finish: with fuller frames, the 4,096
writes that one connection keeps in flight made fewer than 200. A lower rate did not cure that, and four connections did.

Its time follows the share of the cores that it gets, and nothing in it hangs. With `--seconds 0.2` on two cores, beside busy loops:

| Busy loops | 10 ms bound | `--strict` |
|---|---|---|
| 0 | 16 s | 16 s |
| 2 | 34 s | 33–35 s |
| 6 | 55 s | Over 70 s |

So its test has no time limit. These runs also showed that with `--strict` the paused replica never reached a standby's log: its
receive ring of 1,024 frames held so much of the pause that the primary resent the rest. The ring is now small at both bounds.

## The time of `scripts/test`

| Cost | Cause | Change |
|---|---|---|
| Lint | clang-tidy 19 matches every check against system headers, and then drops the findings. | Version 22 skips them. Four files took 116 s of CPU in place of 166 s. What is left is mostly the static analyser, which 22 runs in full only if `clang-analyzer-*` is named. |
| The model | A module's fixture started all 31 searches, once in each pytest worker that drew any of its tests. | Each test runs its own search, in a stage without timers. |
| Idle cores | Stages ran in turn, and several wait on one long test. | Jobs run side by side, and the longest lab tests start first. |

Linting behind the lab tests would save more. It was left out because the test of a yielding lab, which takes 6 s on two idle
cores, did not finish in half a minute while other programs were busy on them.
