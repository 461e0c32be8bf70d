# Checking release 0.5.1 from outside

**Problem.** Repair, flow control, catch-up, a paused voter's wait and the sequencer's batches have changed since 0.5.0. The [promises](../docs/reference/promises.md)
have not, so this repeats [the last check](outside-check-0.5.0.md). One thing is new to check: 0.5.0 and 0.5.1 must run side by side during an upgrade.

**Every promise held.** Two limits of flow control were found, and neither gives a wrong answer. All runs are of the `src/` of commit 18ac9f3, on AMD EPYC virtual machines.

## Results

**The torture.** Five labs ran for 15 minutes each on 8 cores, with the last check's settings and the 1 ms bound. "Mixed" has `broken-catch-up` in place of `handovers`.
The same five had first passed 10 minutes with other seeds.

| Seed | Lab | Rounds | Writes, millions | Reads served, millions | Primaries | Longest recovery, s |
|---|---|---|---|---|---|---|
| 7111 | Sleeping | Default | 32.1 | 35.2 | 663 | 1.0 |
| 7212 | Polling | Primary | 34.9 | 42.0 | 582 | 0.9 |
| 7313 | Polling | Mixed | 34.7 | 50.9 | 301 | 0.7 |
| 7414 | Sleeping, two networks | Default | 32.7 | 29.6 | 563 | 6.4 |
| 7515 | Sleeping, 13 nodes, MTU 1,500 | Default | 26.6 | 18.5 | 522 | 2.6 |

**The simulator.** All 100,000 seeds passed: 20,000 each from 52600000, 52700000 and 52800000, and 8,000 each from 61900000, 62000000, 62600000, 62700000 and 62800000.

**The upgrade and the power cuts.** Eight machines in a mesh (`testing/separate-machines.md`) began on 0.5.0, with TLS, `scale = 20`, a 50 ms bound and `checkpoint_after = "2MiB"`.
A ninth recorded for 15 minutes. Two voters and two replicas were upgraded by the [guide's steps](../docs/guide/upgrade.md#install-the-release), with programs copied into place, not by the package.
The mixed cluster ran for five minutes, under primaries of both releases, and then the rest were upgraded.

| Releases | Cuts of all five voters | Of one voter | Of all replicas |
|---|---|---|---|
| Mixed | 3 | 5 | 4 |
| 0.5.1 | 8 | 3 | 6 |

Pauses, partitions and lost frames came among the cuts. Every promise held over 13.2 million acknowledged writes and 10.3 million reads, and no node ended unasked.

**Planted bugs.** The 14 in files that changed were all caught, and so were `draft-ignores-add` and the three other bugs of the pause. The other 28 were not run.

**Edited tests.** None was loosened.

| Test | Edit | Tried with |
|---|---|---|
| `Scheduler.PutsWhatACommitWaitsFor…` | It counts the saved slots, and its margin is a fifth of what it was. | It fails if nodes take no turns, if urgent bytes come last, or if the budget is 1% larger. It follows `kOverdueSlots`, which the next test pins. |
| `Draft.IsTheLogItselfForTheUsualWrites` | A redone batch now lies in the draft too, so the old check of the address proved nothing. It now passes clauses that would fail. | It fails if any one of its three writes is redone. |
| `Injector.ABurstRuns…`, `Loading.SnapshotsSplice…` | A flag replaces a time, and a null pointer is checked. | Only read. |

## Heavy loss at every replica now slows writers

The scenarios were also run with other seeds, on both releases. `FullSize.RandomLossIsNotCongestion` passes with the seeds that CI uses, but **fails with 30 of the seeds 101 to 148**.
On 0.5.0 it failed with none of 46. With 30% of frames lost at all 60 plain replicas, writes wait for the pace, usually for about 0.1 ms in 30 and at most for 3.3. The test allows no wait.

    SEED=101 build/sim_test --gtest_filter='*RandomLossIsNotCongestion*'

The main cause is [the lead that short repairs now have](repairs-and-the-pace.md), which writers make up. Without it, 3 seeds of 24 fail, where 16 did.
In a longer loss, the repairs' larger share also counts. These are 32 seeds each, with the loss lasting 300 ms:

| Loss | Release | Runs in which over 30% of reads were refused | Lowest rate of writes, as a share of those offered |
|---|---|---|---|
| 20% | 0.5.1 | 5 | 100% |
| 25% | 0.5.0 | 14 | 100% |
| | 0.5.1 | 13 | 80% |
| 30% | 0.5.0 | 14 | 100% |
| | 0.5.1 | 10 | 76% |

So writers pay, and readers gain little. At 30%, all nodes served again within about 50 ms of the loss's end. At 15%, in four seeds, the releases did not differ.
No promise is broken, since only a tenth of the replicas may be lossy without slowing a writer. It [was then mended](repairs-and-the-pace.md#the-lead-was-taken-out-again).

Other scenarios failed rarely in 24 seeds. `AllServeAgainAfterTheSwitchHeldFramesForTenTimesTheBound` refused 2.8% of reads with seed 147, where 2% is allowed.
`SnapshotsSpliceInTheWritesOfANewEpoch` and `ANodeThatGetsNoWelcomeGoesBackToTheDonorThatServedIt` fail with a few seeds on both releases.

## Small frames escape the limit on a crowd's pace

While many replicas are far behind, the pace is held to what repairs can outrun. That limit takes a repair slot to carry 4,000 bytes. With an MTU of 1,500 it carries a third of that,
so the limit is three times too high, and writers do not make way. In the simulator, 12 of 17 nodes were cut off for 200 ms under 285 MB/s, with a ring of 16 MiB, and one seed:

| MTU | All serve after | Transfers begun |
|---|---|---|
| 9,000 | 0.2 s | 14 |
| 1,500 | 1.8 s | 59,922 |
| 1,500, with the limit scaled to the frame | 0.3 s | 13 |

0.5.0 had no such limit, and was no better at 250 MB/s. The limit was then scaled to the frame.

## Again, after those two changes

**Every promise held** at commit 443c969, whose last change of `src/` is 356454d. Four labs ran for 8 minutes each, and the simulator passed 20,000 seeds: 5,000 each from 73400000, 73500000, 73600000 and 73700000.
The upgrade, the power cuts and the planted bugs were not repeated. Here, "Mixed" also has `bad-network`.

| Seed | Lab | Rounds | Writes, millions | Reads served, millions | Primaries | Longest recovery, s |
|---|---|---|---|---|---|---|
| 8121 | Sleeping | Default | 18.6 | 32.0 | 409 | 0.6 |
| 8222 | Polling | Mixed | 20.0 | 27.1 | 313 | 0.7 |
| 8323 | Sleeping, two networks | Default | 15.8 | 11.1 | 232 | 3.9 |
| 8424 | Sleeping, 13 nodes, MTU 1,500 | Default | 14.3 | 10.5 | 278 | 2.5 |

**The scenarios.** `FullSize` ran with the seeds 9001 to 9096, and `StarvedPrimary` with the odd ones. Five of the 1,920 runs failed. Their four scenarios, and that of random loss, then ran up to seed 9200 on three commits.
Random loss now holds writers back as rarely as on 0.5.0.

| Scenario | Seeds | Fail on 0.5.0 | On 18ac9f3 | On 443c969 | The worst miss now |
|---|---|---|---|---|---|
| `RandomLossIsNotCongestion` | 200 | 1 | 113 | 1 | Writes wait 0.24 ms in 30 (seed 9121). |
| `FourTimesWhatIsHeld…` | 200 | 3 | 3 | 3 | 1.0% of reads are refused, and 0.5% allowed (9008). |
| `ASlowConsumerWhoseRingRunsDry…` | 200 | 1 | 1 | 1 | 1.5% are still refused at the end, which is one node's share (9059). |
| `AfterABurstLostEverywhere…` | 200 | 0 | 0 | 1 | Writes are 12.6 ms late, and 12.4 allowed (9089). |
| `AllServeAgainAfterTheSwitchHeld…` | 100 | Not there | 8 | 1 | 2.4% of reads are refused, and 2% allowed. |

**The replaced test is stricter about the shares, and looser about two things that remain.** `Flow.RepairsTakeMoreOfThePace…` took the place of `Flow.OnlyShortRepairs…`.

| Bug | The old test | The new test | The rest of `flow_test`, and `sim_test` |
|---|---|---|---|
| Repairs always take 90%, or urgent ones only the usual share, or they lead by 256 heartbeats. | Not tried | Fails | Not tried in full |
| Repairs take nothing from the writers' pace. | Fails | **Passes** | Seven scenarios fail. |
| Repairs lead by 7 heartbeats, not 1. | Fails | **Passes** | **All pass.** |
| The crowd's limit ignores the frame's size. | Not there | Passes | **All pass.** |

`Flow.ARepairHasNoLeadAndWritersMakeItUp` was then added, and catches the second and third. The last has no test.
