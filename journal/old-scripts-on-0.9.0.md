# The testers' scripts of earlier releases, on 0.9.0

The testers of earlier releases, who were models, left 282 scripts outside this repository. Each stages one bug on the real programs. Do those bugs stay fixed in 0.9.0, after its changes to the table, the log, the commands and the libraries?
A model that wrote none of the code ran them at bd0b6ca6. It found no regression.

| Scripts | In all | Pass | Fail | Not run |
|---|---|---|---|---|
| Bugs that were open in 0.8.0 | 13 | 11 | 2 | 0 |
| Bugs that were fixed before | 269 | 268 | 0 | 1 |
| Further variants that the scripts name | 34 | 30 | 2 | 2 |

The eleven that now pass show K3, K10, K18, K297, K1470 and K1481, and five faults on real hosts: frames dropped on a real wire, a real-time reader that held a dead table, a restart that lacked room, a starting node that left clients hanging, and a check that passed more memory than the host has.

## What did not pass

The figures of 0.8.0 come from the unchanged scripts, on the same cores and in turn with those of 0.9.0.

| Script | What it showed | Account |
|---|---|---|
| `k21-two-slow-disks-block-election` | Writes returned after 2.3 to 2.4 s in four runs, where it allows 2 s. | Open bug K21. 0.8.0 took 2.3 to 2.7 s. |
| `k32-stalled-requests-hold-up-a-write` | A large write waited 3.0 to 3.5 s in four runs, where it allows 1 s. | Open bug K32. 0.8.0 took 2.9 to 3.4 s. |
| The same with `--default` | It waited 4.1 s. | K32 again. 0.8.0 took 4.6 s. |
| `k16-discarded-number-passes --forgets` | A client that had read a discarded write was refused once, and then read the older state. | That is what the clients' guide says, and it follows from the limit K13. 0.8.0 does the same. |
| `checkpoints-unloadable-under-steady-load`, and its variant | | Not run, since it needs 20 GB of disk and this check had 5 GB. Five smaller scripts on checkpoints that did not fit pass. |
| `primary-drops-frames-on-a-real-wire --rate` | | Not run at any rate but its own 1 Gbit/s. |

One new variant fails as it should. With `lab clock --hold --hidden`, K3's script got 29 reads that were up to 505 ms old, over 63 ms. A hold that nothing shows is the stated limit K3.

## What passed only on a later try

The machine's load was 140 to 370 on 32 cores. Up to seven scripts shared five cores, which other work used too. These three count as passing above.

| Script | Failed | Why that is put down to the machine |
|---|---|---|
| `one-write-of-grouped-keys-deposes-every-primary` | Once, with 6 elections | It has the default election timer, and its authors ask for idle cores (K992). With no other script beside it, it had no election in three runs. |
| `k04-paused-candidate-wins-on-old-votes` | 4 of 5 runs beside other scripts | Each failure was in the staging: a standby that it had just muted did not stand within 2 s. Every run that got past that passed, as did six of six later runs with less beside them. |
| `permission-blip-ruins-every-folder` | 1 of 5 runs, in which one voter did not start | No write was lost. That voter's log had no line of a new start, so the lab had probably not yet seen the killed process end. The lab's full message was not kept, so this is not proved. |

## How they were adapted

The shared modules follow the changelog. A raw connection puts a ticket in each write that has no `ONCE`, and sends `CLIENT RAW` before its first read. A lab declares the keys that its script uses as integers. Deployed nodes state `machine.never_held`, and the libraries are the build's own.
A refused step could let a script pass without its trigger. So the modules print each kind of `ERR` that they get, and those were read, as was every script's last line.

About 45 scripts needed changes of their own, mostly because they build their requests' bytes or call the C interface. No limit of a verdict was loosened. These changes went further:

| Script | Change |
|---|---|
| K10's two, for ioredis 5.7, iovalkey 0.4 and Lettuce's handshake | The resent write has a ticket. ioredis and that handshake were also tried with none. The npm packages were installed beforehand, as for node-redis, so that no script reaches beyond its own machine. |
| `k18-text-passes-for-an-integer` | It tries its text both over a declared integer and under a key with no layout. |
| `one-write-deposes-every-primary` | It guarded 1,023 pairs of integers in one value, and a layout has at most 256 fields. It now has as many `EQUALS` guards on that value. |
| `java-takes-utf16-text-for-a-number`, `c-call-at-exit-corrupts-heap` | The calls that decoded an integer are gone. The first now reads a field, and the second makes another call fail. |
| `k07-checkpoint-of-damaged-table --bit` | It overwrites the damaged key with an integer of the same size, since a layout forbids the longer value. |
| `k28-clock-back-or-frozen-voter-stays --frozen` | It ignored a request for a restart once the voter had turned systemd's timer off, and so fails on 0.8.0 too. It now counts that request. |

## What this does not show

- Most scripts ran once, and some depend on a race. Few controls were run.
- The adapted scripts cannot run on 0.8.0, so none was seen to fail again on the code that had its bug. Those that damage a table's memory or fill its groups may no longer hit the same place.
- Some pass because the product refuses an early step, which their authors count as right. `k17-recover-on-the-wrong-survivor` is one.
