# Holds that show

**Problem.** A replica whose machine was held with its clocks served reads as old as the hold ([K3](bugs/K3-another-or-a-held-clock.md)). The proof that a read which waits for nothing cannot know of that is sound, but it assumes that no signal exists.
A voter that was restored with its memory was worse, by reasoning: it stayed joined, had forgotten its confirmations, and used its GCM nonces again.

## The signals

These come from the kernel's `vmclock-abi.h` and its driver, Firecracker's device, and QEMU's commit that stops `kvm-clock`. **No real guest was paused, migrated or restored**, and the test machine has no vmclock device. A file stands for it.

| Signal | What it shows | Use |
|---|---|---|
| The TSC | Under QEMU it runs on through a pause, where `kvm-clock` is stopped on purpose. We found a source only for the second half. | Require the clock source `tsc`. Reading both clocks would add about 24 ns to a read. |
| vmclock's `disruption_marker` | A migration or a restored snapshot, before the guest runs. Any process can map it. It misses a plain pause. | Readers and the node compare it. |
| vmclock's `vm_generation_counter` | Only a restored snapshot. Newer hypervisors have it, and say so in a flag. | It lets a node outlive a migration. |
| `PVCLOCK_GUEST_STOPPED` | A pause, but the guest's watchdog clears it. | None |
| The VM generation id, and steal time | Both reach a process late, and neither covers a pause. | None |

## Options

| Option | Verdict |
|---|---|
| Confirm every read | It takes three heartbeats, against a goal of 50 µs. It stays as the setting for a guest that sees nothing. |
| Confirm reads on the primary's port | It protects no replica. |
| Add a large step to `Clock` at each hold, as for a suspend | The marker does not say for how long, and a primary whose clock gains misleads its followers. Readers could not agree on the sum either. |
| Bind the marker to the table's run, and exit on any change | It is the simplest, but each live migration would cost a replica its table and a voter its seat. It is what happens where restores are not counted. |
| Refuse for as long as old bounds and leases can last | It costs seconds in a strict pair. |
| **Publish the marker beside the deadline, and treat a change as a clock that ran back** | Chosen. That rule already withdrew the deadline, dropped the bounds and made a primary step down, which ends its lease. |

The node withdraws before it publishes the new marker, and a reader compares markers before it loads the deadline. So a node that is held in the middle of a turn may publish a false deadline, but only under the old marker.

The first design dropped only the present follower's bounds. But the answer to a probe from before the hold can come from a new primary, to a new follower. So the time of the distrust is now the node's, which also mends that corner for a clock that ran back. No directed test stages it.

A check for a restore at the start of each turn is not enough, since a snapshot can be taken anywhere. The node checks before it seals each frame, and after it opens each. A frame that passes the first check was decided before the snapshot, so it is a copy.
The threads that give catch-up do not check. They send only committed data, and only until the node's thread next runs.

## The default

A guest that lacks either signal refuses to start without `timers.confirm_reads` or `machine.never_held`. A warning would have left the default unsafe. The clock source is read only at the start.
Labs make the statement, since their nodes share one machine.

## Results

With a hold of 500 ms and frames as late, 0.8.0 served stale reads in `test_clocks.py`, and this design served none. Half of the simulator's holds now show, and those excuse no read. In runs with two sites, which had no holds, all of them show.
150 fresh seeds passed with one site, and 80 with two, which had 131 holds. The model has no clocks.

| Instructions for a check, by `benchmarks/instructions.py` | 0.8.0 | Now |
|---|---|---|
| Alone | 3,053 | 3,060 |
| In a batch of 24 | 2,436 | 2,436 |

A read loads a pointer, the marker and the published marker, once for each group of keys. The last shares the line of the book, which it loaded already. Nothing was timed, nor was it checked that a real device's page is cached.
