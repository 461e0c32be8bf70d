# Flaky tests

## The problem

One lab test failed in CI and held back a release, and five more had each failed once without a trace. A failure that comes once in 20 runs
cannot be found by running the suite once, and a second run that passes says nothing.

## Method

The lab suite ran again and again on virtual machines of 8 and 2 cores, with two to four times as many tests on each core as CI has. A pytest hook saved each
failure with its nodes' logs at once. A suspect test then ran alone in five loops, with a thread that sampled `INFO` twice a second. Nearly
every cause was plain from that time series, and none was from reading the code.

At over three times CI's load, several labs of 65 nodes starve each other and nothing serves. Those runs found nothing, so later ones used twice the load.

## Faults of the product

| Symptom | Cause | Mended by |
|---|---|---|
| Twelve paused replicas behind a slow link did not all recover in 180 s, or took over 100 s: 5 of 62 runs | The replica that was paused first also lacked a few bytes of its own. Their unicast waited behind the crowd's whole broadcast, so it could store none of that. After `transfer_idle` it turned to a standby, and the link had no room for the broadcast and the transfer together. | Unicasts and broadcasts take turns. None of 134 runs then took over 16 s. |
| A shared burst drew 18 to 30 NACKs | A replica that had asked for the epoch's opening record took its loss to be private, and skipped the hold-off. | [Repair](repair-suppression.md) counts only a unicast repair of a real loss. |
| On two cores, writers behind a 4 MB/s link were held to 0.25 to 1.4 MB/s with no loss | Each stall of 12 to 30 ms passed for a slow link. | [Flow control](flow-control.md) bounds what one stall can cut. |
| A read of 64 MiB was refused as `busy` within 0.7 s, with 10 s of patience | A large read waited 100 ms at most. | It waits as long as any other. |
| The watchdog restarted a voter 10 ms after it woke | It found the others serving, because that voter had just given them their majority. | The pulse is taken again after asking. |

## Faults of the lab

| Symptom | Cause |
|---|---|
| No transfer ever worked on some hosts | A new namespace inherits `arp_ignore`. Under it, Linux answers neither for an address on `lo` nor for one that has a peer. |
| `Address already in use` | A port was free for an instant between being picked and being held, and another lab picked it too. |
| A burst at all nodes never ended | It counted data frames, and a paced primary sends none while nothing commits. |
| 64 replicas on two cores took 25 s to serve | The switch's one thread had the same share of the cores as each node that it woke. |
| The demo's replica missed too little, or no primary was elected | The demo assumed its offered rate, and that no node waits 25 ms for a core. |

## Faults of the tests

| Test | Cause |
|---|---|
| A backlog on a slow link | It required drops. A pace that was learnt while the keys were loaded can avert them all, so the test now stages them. |
| A checkpoint pauses no voter | Each poll ran `pgrep`, which took up to 1.4 s of a checkpoint's 1.5. Writes never paused. |
| A burst at 64 replicas | Asking the lab for its status took as long as the repair that was to be sampled. |
| Voters with bad disks | Copying the primary's folder paused it for longer than the election timeout. |
| Two networks refuse no read | A node that loses its core inside a write is rightly `busy`. |
| The switch holds frames until healed | Ports have their own rings, so the switch could meet the first frame only after the healing. |
| `status` after a power cut | A voter's first report can say `starting`. |

## 65 nodes on one screen

That test failed once in 0.3.0 and left no logs. It woke 64 nodes every 2 ms and needed 44 of them to serve at one instant. With 0.3.0's own test and program, 29 of 30 runs
took about 4 s. One, on two cores that other labs also used, took 93 s, close to its limits of 60 s for each wait. Labs of that size that were traced fell seconds
behind in the switch, so that is the likely cause, though the failure itself did not recur. The test now has slow timers, and has not failed in these runs.

## One read that differed from the replay

Once, a local read of 14 keys had one value that the replay did not expect, 31 writes into a test. The message held neither value. That key had
been written once, at write 18.

The replay kept each key's versions in a `defaultdict`, which the writer and the readers shared. In Python 3.11, making the missing list can run the
garbage collector, whose finalizers let another thread run, and the new list then replaces the one that the writer has just filled. A small
program lost 6 versions that way in 8 s. It gives exactly this symptom, and only early in a test.

That does not prove that it was the cause. So readers then read flat out through about 8,000 pauses of the primary, and through the first second of over
1,000 new labs, and no read was wrong. The replay now uses a plain `dict`, and a failure names the value and the write that it came from.

## Wrong guesses

- I took the extra NACKs for delay in the switch, and doubled that test's timers. It failed as before, and they are back.
- I took the `arp_ignore` fault for the hub's address alone, and lost ten minutes of runs to the nodes' own.

## What remains

- A single replica that is behind by more than its buffer gains nothing on a link of only twice the log's rate.
- The backlog test needs over 4,000 writes a second through 17 nodes. On two cores it failed once in nine runs, while nodes waited 200 ms for a core.
- On the same slow host, 64 replicas on a bad network did not all serve within 60 s. That test passes on two cores only when they are not slowed.
- The tests of a lost burst count NACKs against a hold-off of 200 ms, so a stall of about half that draws too many. One run drew 19, at three times CI's load.
- The tests of an ailing primary use an election timeout of 250 ms, so a host that stalls for longer fails them. That happened once, at four times CI's load.
- `SlowCheckpoints.HoldBackALogThatWouldOutgrowItsBound` failed once, at a low priority on an overloaded host, with two segments too many. It did not fail in 48 more runs on three crowded cores. The log had no limit while the checkpoint's thread slept, so a starved thread was the likely cause ([K223](bugs/K223-starved-checkpoint-thread.md)).

## A listing's order, on a replica that loaded a snapshot

`test_the_order_outlasts_a_new_cluster_key…` failed once, in the last three of 5,000 keys. It took each page from another node, and expected the same order after a restart. Keys that collide lie in the order of their arrival,
which differs on a replica that loads a snapshot, and `LIST` promises no order. Such a replica served only the sixth page, of 4 to 7 keys, so the test usually passed. In eight runs of eight, the voters' whole order
was the same and the plain replicas' was not. The test now takes every page from every node. It expects the same order of each voter, and the same keys in each page of all seven.

## An archiver that was away for too long

`test_a_backup_and_an_archive_outlive_all_five_voters` failed in 5 of 66 runs with six labs on four cores. Each time the restarted archiver said that the log no longer reached back to its next write.
The test wrote 7.5 MB a second and kept 8 MiB, so it gave the archiver about a second to restart. An archiver that misses more than `storage.retain_log` cannot resume, as the guide says (K14).

The test now bounds that outage in writes. The archiver catches up, is killed while writes flow, and misses from 100 to 1,200 of them. The load runs freely again once it has stored its first new write, so it catches up under the full load. The rate, the retention,
the time limits and every assertion are unchanged. The search also found [K159](bugs/K159-new-archive-misses-its-start.md), which could end the test's first archiver.

## A stuck voter that said nothing

`test_the_watchdog_restarts_a_voter_only_while_the_others_serve` failed once in its first wait, and left no logs. [K158](bugs/K158-stuck-thread-holds-the-bulletin.md), a fault of the product, gives exactly that symptom,
though that does not prove that it was the cause. The test is unchanged.

## Two kills before a restarted voter had its seat

`test_a_file_that_lies_on_a_small_disk_for_a_while_leaves_room_for_a_checkpoint` once ended with no primary. It restarts a voter, writes 60 MB and kills two others. With its election timer of 2 s, that voter is seated 1.8 s after its start, in 0.6.0 too.
In five runs that passed, the kills came about 2 s after that. In the one that failed, the primary's last proof was from 4 ms before the seating, so three voters were out together, which needs all five again (K26). The test now waits for the seating and one more write before the kills.

## Shards' threads that got no turn

`Crews.AndOnRealThreads/16` seemed to catch two unrelated planted bugs. It also failed on the sound code, in 11 of 300 runs on crowded cores, at its last check: that a shard's thread has done some of the work.
That seed's batches are seldom large enough to share the table out, and the test's 40 rewinds and holds gather it again, at moments that depend on the scheduler.

The writes and the checks are as before. If no shard's thread has worked by the end, the test now goes on with 400 more batches, up to 100 times. In 2,400 crowded runs, 60 needed one more round, none needed two, and all passed.

## Connections that passed for a leak

`test_an_ended_thread_leaves_little_memory_behind` divided a client's growth among 2,000 threads. A refused read tries the voters too, and each connection has a buffer of 64 KiB.
No ordinary run was seen to fail. But with all frames dropped for 2 s, as a stand-in for a stall, its program gave 314 or 315 bytes a thread in three runs, where the test allows 250.
It now has 8,000 threads and the same limit. Under that fault it gave 186 twice, which includes a connection to every voter.

## A ring that did not overflow

`test_it_tells_the_story_on_one_screen[relaxed]` failed once on a busy machine, because the demo's third scene reported no dropped frame. That scene paused a replica for 50 ms, and assumed that the load would overflow its ring of 16 frames in that time.
A stalled or starved lab sends fewer. In 80 such pauses on two cores, beside up to 16 busy loops, the fewest frames dropped were 0, 5 and 11. The one with none had no gap either, so the counter was right.

The pause now also lasts until the 1,250 writes of those 50 ms have been applied, as the second scene's already did for its own. In 80 more pauses, the fewest dropped were 41. The test is unchanged.
The demo shows the median of three pauses, and the failure of that median was not reproduced.

## Marks, skips and rates after 0.7.0

A model that tested 0.7.0 showed that all 14 marked lab tests were reported as expected failures even with no program to test. A mark now stands around one `assert`, excuses nothing that a helper raises, and fails once that `assert` holds.
The three that could also pass (K3, K204 and K296) now stage their case until it shows. `skips.py` prints each skip of pytest and GoogleTest, and fails on a reason that it does not list.

`test_narrow_links.py` missed its floor on the write rate under three times CI's load. To tell flow control from a starved host, a copy of it measured the rate for 3 s before the pause too, on three cores that others also used:

| Labs at once | The primary waited for a core | MB/s before the pause | MB/s while catching up | Below the floor |
|---|---|---|---|---|
| 1 | 33 to 56% of the time | 4.9 to 9.6 | 4.3 to 6.8 | 0 of 3 |
| 3 | 81 to 93% | 4.9 to 7.7 | 4.1 to 6.4 | 0 of 9 |
| 5 | 57 to 97% | 1.5 to 8.0 | 1.5 to 7.6 | 7 of 15 |

In six of those seven, the rate was below the floor before any replica was paused. The seventh had a window of 0.2 s. So the host is at fault, and not the catch-up.
The test is unchanged, and now runs with `test_lag.py` while no other labs do.

`outrun` now waits until each voter answers `GONE`, and two tests hold the port that they give an archiver. The consumers in the test of a misfit's feed could pass on errors alone, and now at least one must get every write.

## Failures on an overloaded host, before 0.8.0

Each of these failed once, on a host with several times more work than cores. The demo's failure was [K1120](bugs/K1120-saturated-cores-serve-nothing.md), and that of two sites under the thread sanitizer was probably [K1121](bugs/K1121-the-labs-link-falls-behind.md).

| Test | What is known |
|---|---|
| `test_labs_on_three_machines_form_one_cluster` | It counts all bytes on each link, and its 20 writes took 17 s, at two programs each. Heartbeats and confirmations come to about one more copy in that time. One program now sends them all, and the assertion is unchanged. |
| `test_a_replica_names_the_primary…` | It left no message. It expected `BEHIND`, but a replica that has stalled for the bound rightly says `STALE`, and one in a loop of it refused for 123 ms. It now asks again after `STALE`, and after nothing else. |
| `Commands.ATruncatedListOfNames…` | Under the address sanitizer it needs about 2 s of a core, and its client waits 20 s. Fourteen copies on one busy core all timed out. It is unchanged. |
| The benchmark on three machines, with no write in its second | Its log shows a second between one login and the next, so the host stalled for as long as it measures. It is unchanged. |
| A full window behind slow disks | The window fills only if the benchmark can send 8,192 writes during a sync of 100 ms. That is a guess, and it is unchanged. |
| A torture run with one primary, an archiver and a stopped voter, and a reset while keys were rotated | None came again, in 9, 6 and 6 runs beside other labs. |

## A tag that arrived apart from its reply

`test_a_write_that_was_given_up_is_not_applied_over_a_later_one` timed out once, waiting for two late replies and their tags (K180). If a tag begins a piece of the stream, the tests' relay passes it straight on. That client had been cut off, so the relay's thread ended, and never saw the second reply.
Splitting the stream there on purpose gave the same failure. The relay now goes on, and the test again waits for just the two replies.

## A power cut beside another mount namespace

The power cuts failed now and then beside other labs, with `Input/output error` just after a cut. A mount namespace that was made meanwhile still held the stopped file system, and `mount` reused its loop device, so the test got that file system back.
Making such a namespace on purpose gave the same error every time. Each mount now takes a new loop device, and the harness's own test holds such a namespace.

New cuts follow a backup, an export, an archiver's report and a mirror's save. All four passed on the product as it was, and failed once `fsync` and `fdatasync` were made to do nothing.

## A live site that had yet to hear its stranded copy

`test_a_copy_that_outlasts_the_log_says_so_and_can_still_be_promoted` failed once on an overloaded host, because `site switch` was refused for hearing no copy, and not for a stranded one. By reading, the two sites dial each other apart after a cut, each with its own pause, and the test had waited only for the warm one.
It now also waits for the live site's warning. The failure did not come again in ten runs before that change.

In the same run, `Overload.OfManyClausesClosesNoConnection` had connections closed under the thread sanitizer, at a low priority. It passed at a high one. That its 400 writers starved, and so passed for stalled clients, is a guess.

## A socket that was readable too soon

`Sender.KeepsTheOrderWhicheverThreadSends` once called a frame lost after 0.2 s, though it waits for 5. So the socket was readable and its next slot was empty. By reading, that happens while two cores deliver at once, since the kernel polls only the newest slot. The test now looks again until its 5 s are over.

`test_loss_catch_up_checkpoints_and_fail_over` once found no catch-up counted, on a node whose log showed the transfer. It did not come again in 24 runs. By reading, there were two ways: a transfer that ended at the kept frames was never counted, and a lossy node serves before its transfer ends. The first is now counted, and the test waits for the second.

`Overload.OfLargeValuesClosesNoConnection` failed under the thread sanitizer as its neighbour had, again on a host with three threads for each core. The next section has the cause.

`test_a_writer_is_told_that_the_disks_are_full` once asked `status` a single time, and found no full disk named. A sample showed the flag steady on all five for 15 s. My guess is that the asked voter still had room, and had yet to hear the others, who report seldom when there is no primary. The test now waits for the warning.

## Two failures under the sanitizers

**The overloads closed no connection.** Six copies of `Overload.OfLargeValuesClosesNoConnection` on two busy cores all failed under the thread sanitizer, and a trace showed that the server had evicted nobody. The test's client said `<closed>` when its own 20 s ran out.
A reply waits for the whole crowd's work, which takes 10 to 26 s under that sanitizer on quiet cores. So the earlier guess, that starved writers passed for hoarders, was wrong, and so was a second one, that a slow node gets its clients blamed: a node that took 50 ms for each batch closed nobody.
The client now says `<timed out>`, so no test can take a silent server for one that closed the connection. It waits 200 s under a sanitizer, and still 20 s without one.

**`StalledWriter` stopped a thread that had not started.** It hung once under the address sanitizer. Its 27 s were just its wait, so it had hung at one of its first tries. A loop of the first three tries hung once in about 1,700 runs.
The stacks showed both threads still starting, inside the sanitizer's allocator, and the stopped one held its lock. The test now waits until both run, with the same tries and limits.

## Looking for races before they refuse a change

**A test that outran its node.** `test_a_refusal_is_in_doubt_while_a_lost_connection_may_deliver_its_number` was the only one of 1,421 lab tests to fail at a load of 300. It closed its connection before the reply came only if it was the faster. A relay now loses that reply.
Pausing the nodes did not work, since the client needs a round trip before it sends that write. To find the rest of that kind, 1,359 lab tests ran with a tracer that slept 25 ms before the first two runs of each line of a test. Only that one failed, and a test of signals that counts lines itself hung.

**A sender that stayed on duty.** `SendersDuty.LastsOnlyAsLongAsAStream` failed 12 times in 35 under the thread sanitizer, with eight copies sharing the sender's core. By reading, its last flush took the frame back from a slow sender, and only a further flush ends the duty. A node flushes in every turn. With one more flush it passed 18,722 times.

**Tests that need their threads to run.** The unit tests that take under 2 s then ran about six times each in all three builds, 64 at once on 24 cores. Only two kinds failed.
A sender that shares its core with a busy thread yields its whole turn, so it never sends, and `SendersDuty` waits for it in vain. Beside two busy loops those tests failed at once, and at the highest priority they passed 744 times.
And by reading, a client passes over a scripted node that takes 50 ms to answer, so the next node gets the wrong lines of its script. Both kinds now run at that priority, with their assertions and limits unchanged.

**A byte of padding.** `TwoKinds.GiveTheSameDraftAndHashOrTheSameError` has fixed seeds, yet it passed in one checkout and failed 192 times of 192 in another. Valgrind showed that a draft's checksum took in the unset last byte of each `Draft::Write`.
A node checks that sum against the same bytes, so it came to no harm, but two equal drafts could have different sums. That byte is now zero.

Eight labs now run at once, where eleven did. They end at about the same time as the work without timers beside them.

## Stalls staged on purpose, before 0.10.0

A model's review of 0.9.0 named tests that a stall might fail. Each was run with its primary, or its benchmark, stopped by `SIGSTOP` for 0.3 to 1.6 s, just after the lab came up, at a write, or every second. These failed, and now pass under the same stalls:

| Test | How it failed | Change |
|---|---|---|
| A wrong folder changes nothing | The epoch had risen. | While the epoch must last, only the node with that folder has the election of 150 ms. All have it at the cold start. |
| Two clusters share a segment | It wrote to node 0, and ignored the refusal. | It writes to the primary until that is acknowledged. |
| The whole cluster stops and starts, and three voters without tables | A write met an election. | Refused writes go to the next primary. So do those of the reloading voter's test, which now picks whom to kill just before it does. |
| An ailing primary, its successor, a handover with a slow disk, and frames that fit | Node 0 was no longer the primary. | They hand the role to node 0 before they stage their fault. |
| A gap that no repair can fill, and the tests behind the relay in `test_clients_network.py` | Likewise. | They have elections of 2 s. |
| A wrong answer fails the search | The first finding was `torn or lost`, which its pattern lacked. The keys that the first read meets decide that. | It names that finding too. |
| `StalledWriter` | Its turns yield their core, and the wait for it counted against their 200 ms. | That wait, as the kernel counts it, is taken off. Processor time would have missed a turn that sleeps, and a planted sleep of 250 ms still fails the test. |

`npm ci` asked the registry 70 times for each module and worker, which once took 43 s. The installs now take turns and prefer npm's cache, so only a machine's first asks. That one still needs the registry.

These suspects held, and are unchanged:

- `test_growth.py` already has a staleness bound of 10 s and elections of 2 s, and refused nothing under stalls of 1.2 s.
- `test_hard_stops.py` passed under repeated stalls of 0.4 s. Its election of 100 ms sets the limit on a stop, which is its subject.
- The benchmark's window of 0.3 s held under stalls of 1.6 s.
- Clients with timeouts of 0.3 and 0.5 s outlasted a stall of all nodes for 1.2 s.
- The window of 4 to 7.5 s tells one timeout from two, and only a stall of 3.5 s can fail it. That was not staged.

Elections of 2 s were also tried for the frames that fit. One case then took 26 s, and a narrow path could no longer have deposed the primary, so the test would have been weaker.
A stall of over 250 ms can still fail that test, or one of an ailing primary, if it comes after the fault is staged. A verdict is counted in beacons, whose pace follows the election's timer.

## An answer that came too soon

`test_an_outcome_that_is_taken_after_a_promotion_hides_no_loss` failed once on an overloaded machine, because its first read was refused as `discarded`. The test needs a write's answer to stay in the socket until after the promotion. But `flush()` also takes in the answers that have arrived, so a client that loses its core just after sending gets that answer, and is then rightly told of the loss one read sooner. That cause comes from reading. The primary is now stopped during that flush, and the assertions are unchanged.
