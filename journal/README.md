# Journal

One entry for each design decision: the problem, the options, and what was measured. An entry keeps the words, paths and figures
of its day, and this index says if its mechanism has since been **superseded**. The [design pages](../docs/design/architecture.md) describe today's system, and
[performance.md](../docs/performance.md) has today's figures.

Each bug has a file of its own in [bugs](bugs), named by its id: who found it, how it showed, its cause, its fix with the test and the cost, and what was tried in vain.
The line under its title says whether it is fixed, open, or a [limit of the fault model](../docs/reference/promises.md#limits-of-the-fault-model). A bug that is fixed only in part is open, unless the rest has an id of its own. The open ones are the [known issues](../docs/known-issues.md).

[manual-and-promises.md](manual-and-promises.md) says what became of each place where the manual of 0.5.1 contradicted itself, or promised less than the goal.

## Frames, repair and flow control

| Entry | Question |
|---|---|
| [log-as-byte-stream.md](log-as-byte-stream.md) | Why is the log a stream of bytes, and not numbered frames? |
| [links.md](links.md) | What is the cheapest way to send a frame, and which kernel traps lie on the way? |
| [xdp-or-packet.md](xdp-or-packet.md) | Which kind of socket should be the default? |
| [voters-key.md](voters-key.md) | How is a plain replica's host kept from passing for a voter? |
| [wide-cipher.md](wide-cipher.md) | Which library and mode seal frames fastest on every processor? |
| [bounded-keys.md](bounded-keys.md) | How does a sender change its AES-GCM key with no message and no pause? |
| [two-networks.md](two-networks.md) | How does a node lose one of two networks without refusing a read? |
| [repair-suppression.md](repair-suppression.md) | How are lost frames repaired without a storm of requests? **Superseded in part:** Scouts, and the thresholds and budget for broadcasts, are removed. |
| [repairs-and-the-pace.md](repairs-and-the-pace.md) | Why were replicas slow to serve after a burst or a cut, and why did they refuse between bursts? |
| [parity-frames.md](parity-frames.md) | How do replicas keep serving when all of them lose many frames? |
| [spacing-on-full-links.md](spacing-on-full-links.md) | How does an overload pass a shallow switch queue, and how soon can a burst be repaired? |
| [a-burst-among-64.md](a-burst-among-64.md) | Where does the time go after all plain replicas lose 200 frames? |
| [many-replicas.md](many-replicas.md) | What grew with each replica, and how soon do 1,000 fail over and slow their writers? |
| [starved-primary.md](starved-primary.md) | Why did NACKs keep a primary overloaded after the cause had gone? |
| [lossy-standby.md](lossy-standby.md) | How does a standby that loses most frames go on serving, and still help to commit? |
| [flow-control.md](flow-control.md) | How does one controller slow writers to what the replicas can take? |
| [rest-of-a-write.md](rest-of-a-write.md) | Why is a standby so far from applying's floor, and what limits five nodes and a restart of all? |
| [sixteen-replicas.md](sixteen-replicas.md) | Why does a lab of 16 replicas carry fewer writes than one of 8? |
| [outside-the-table.md](outside-the-table.md) | What do the node threads, the link and the disks cost a write, and what lifted their ceiling? |
| [sending-thread.md](sending-thread.md) | What limits the write rate at an MTU of 1,500, and what does a thread for the sends gain? |
| [sealing-threads.md](sealing-threads.md) | What do sealing on other cores and opening in place gain, and what is left of the link? |
| [hops-of-a-write.md](hops-of-a-write.md) | Where does a write's time go between its client and a replica, and where does a follower's? |
| [spacing-confirmations.md](spacing-confirmations.md) | Why did a standby cost more than a plain replica, and why did one pace law hold less at 64 replicas? |
| [catch-up-beside-writers.md](catch-up-beside-writers.md) | How does a replica catch up without slowing the writers, and what must give in an overload? |
| [room-to-catch-up.md](room-to-catch-up.md) | How much must writers leave to a replica that catches up during an overload? |
| [pacing-and-shared-cores.md](pacing-and-shared-cores.md) | Why did 64 replicas on one machine collapse? **Superseded in part:** `write_gap` is replaced by [flow control](flow-control.md). |
| [applying-faster.md](applying-faster.md) | What made 64 replicas hold 1.5 million writes a second, and what limits them now? **Superseded in part:** Its fixed gaps between frames are replaced by [flow control](flow-control.md). |
| [bursts-and-backlogs.md](bursts-and-backlogs.md) | How do replicas that share a core keep serving after a burst? **Superseded in part:** The pace of commits is replaced by [flow control](flow-control.md). |
| [frame-spacing.md](frame-spacing.md) | How close should frames be, when the replicas' spare time keeps changing? **Superseded:** `frame_slack` is replaced by [flow control](flow-control.md). |
| [overrun-links.md](overrun-links.md) | Why did a backlog on slow links never clear, and what ends it? **Superseded:** The pacer is replaced by [flow control](flow-control.md). |

## Commits, elections and clocks

| Entry | Question |
|---|---|
| [apply-at-commit.md](apply-at-commit.md) | What does it cost to apply only committed writes? |
| [confirm-from-memory.md](confirm-from-memory.md) | Should a commit wait for the disks? |
| [a-second-table.md](a-second-table.md) | What does it cost to answer a write only once a standby has applied it? |
| [stalls-and-elections.md](stalls-and-elections.md) | Why were healthy primaries replaced? |
| [fail-over.md](fail-over.md) | How soon can a standby take over without causing needless elections? |
| [cheap-elections.md](cheap-elections.md) | How does a deposed primary answer exactly, and which fixed wait does that allow? |
| [death-notice.md](death-notice.md) | How do the standbys learn at once that the primary's process has died? |
| [giving-way.md](giving-way.md) | When should a primary that is alive but unwell hand over? |
| [handover-wait.md](handover-wait.md) | How is the role kept from flapping, with no guess about the cause? |
| [clock-faults.md](clock-faults.md) | How does a replica notice a clock that was held, or that jumps or drifts? |
| [cluster-identity.md](cluster-identity.md) | How is a wrong folder kept from replacing a cluster's data? |
| [stuck-founding.md](stuck-founding.md) | How does a founding end when its first primary is lost? |
| [numbers-after-a-restore.md](numbers-after-a-restore.md) | Whose date gives a restored cluster its numbers, and when? |
| [a-number-and-its-book.md](a-number-and-its-book.md) | What keeps a number or a cursor from being taken for another history's? |
| [retiring-a-voter.md](retiring-a-voter.md) | How can four voters start safely without a fifth that is lost? |
| [explicit-states.md](explicit-states.md) | Which states does a node have, and how were they named without changing its behaviour? |
| [two-sites.md](two-sites.md) | By which rules does a second site copy the first, and take its place? |
| [promotion-without-a-statement.md](promotion-without-a-statement.md) | When may a strict pair's warm site be promoted on nobody's word? |
| [handicaps.md](handicaps.md) | How does the cluster learn that nobody can use its primary? |
| [site-link.md](site-link.md) | How do two sites reach each other, and how fast are they? |
| [last-call.md](last-call.md) | How does a running node keep old copies of folders from winning an election? |
| [witness.md](witness.md) | How does a replica that has crashed still notice old copies of folders? |
| [holds-that-show.md](holds-that-show.md) | What can a guest learn of its own pauses, migrations and snapshots, and what should one do that learns nothing? |
| [voters-word.md](voters-word.md) | How do reads go on while the primary is silent, and how long should a standby then wait? |
| [pings.md](pings.md) | How short can the window of a held clock be, and what does closing it cost? |

## The table and its writes

| Entry | Question |
|---|---|
| [table-layout.md](table-layout.md) | How do 30 million records fit, with patches in tens of nanoseconds? **Superseded in part:** Removals that move entries, and the old state hash, are replaced: see [holes and checks](holes-and-checks.md). |
| [heads-and-bodies.md](heads-and-bodies.md) | Does a table of heads and bodies, with a log that names cells, apply fast enough to replace today's? |
| [holes-and-checks.md](holes-and-checks.md) | How are removals, patches and the search for damage kept cheap? |
| [slot-secret.md](slot-secret.md) | How is every choice of keys kept from making one long run of probes, and what does a cursor hold? |
| [fewer-instructions.md](fewer-instructions.md) | What bounds applying and reading, and what did fewer instructions gain on two processors? |
| [cost-of-a-replica.md](cost-of-a-replica.md) | What does a write cost a replica, and would a log of addresses lower that? |
| [where-writes-stop.md](where-writes-stop.md) | What limits each load and size of lab, and where does a write's lag go? |
| [range-reads.md](range-reads.md) | How are ranges, batches, listings and very large reads served? |
| [overlay.md](overlay.md) | How does the primary decide a write while earlier ones are uncommitted? |
| [primary-pipeline.md](primary-pipeline.md) | How is the primary's work spread over threads, when deciding writes must be serial? |
| [previews.md](previews.md) | Who should take the cache misses of deciding a write? |
| [deciding-in-place.md](deciding-in-place.md) | Can the primary touch each key once, and what must it then be able to take back? |
| [one-evaluator.md](one-evaluator.md) | Can every write be decided one way, in a form that several threads could replay? |
| [cost-of-safeguards.md](cost-of-safeguards.md) | Which checks against damage halved the rate, and which can be made cheaper? |
| [bound-on-batches.md](bound-on-batches.md) | Why was the tail long at half of the top rate? |
| [line-sums.md](line-sums.md) | How is a range verified without the rest of its value, and what does that cost? |
| [deciding-in-shards.md](deciding-in-shards.md) | How can several threads decide writes that have one order? |
| [first-sequencer-thread.md](first-sequencer-thread.md) | How do checksums and waits for shards come off the thread that orders all writes? |
| [spare-cores.md](spare-cores.md) | How can a replica catch up faster than it follows, without slowing anything else? |
| [sharing-out-the-table.md](sharing-out-the-table.md) | How can several threads change one table, with nothing that depends on their count? |
| [entry-check.md](entry-check.md) | What check can a patch adjust cheaply, and no checksum inside a value cancel? |
| [names-on-reads.md](names-on-reads.md) | How does a reader get a field by name, and a stock client a number that it cannot damage? |
| [reads-in-batches.md](reads-in-batches.md) | How does one thread get a node's whole rate of reads, and Java or Python the local reader's? |
| [falling-back.md](falling-back.md) | How does a gateway read from another node, in time and without going back? |
| [real-time-readers.md](real-time-readers.md) | How does a pinned, real-time, locked program follow a restart with no long read? |
| [changed-bytes.md](changed-bytes.md) | Should a `PUT` be sent whole, or as the bytes that differ? |
| [text-is-not-a-number.md](text-is-not-a-number.md) | How are eight digits kept from passing for an int64, when values have no types? |
| [layouts.md](layouts.md) | How can guards take only declared integers, while layouts change under running writers? |
| [layout-identity.md](layout-identity.md) | How is a change of a layout made only once, although it takes many steps and no request number? |
| [fills-in-one-write.md](fills-in-one-write.md) | How does a write compute, branch and see the time, and how is a failed guard explained? |
| [stored-bounds-and-names.md](stored-bounds-and-names.md) | How does a guard read a second key, and what can the record of a name prove? |
| [recent-forgets.md](recent-forgets.md) | How is a late copy told from a new request, once its name has left the table? |

## Disks and catch-up

| Entry | Question |
|---|---|
| [log-on-disk.md](log-on-disk.md) | What do syncs, truncations and restarts cost, and what limits the bandwidth? |
| [acknowledgement-latency.md](acknowledgement-latency.md) | Why does an acknowledgement take over 500 µs, and what was tried? |
| [checkpoints.md](checkpoints.md) | When is a checkpoint due, and how does it finish at any write rate? |
| [slow-standby-disk.md](slow-standby-disk.md) | What does a standby give up when its disk cannot keep up? |
| [restarts.md](restarts.md) | How can a restarted node keep its table safely, and how fast does it recover after a crash? |
| [growth.md](growth.md) | How does a table grow under its readers, and how is a kept one copied sooner? |
| [snapshots.md](snapshots.md) | How is a changing table copied with no fork or pause, and how fast? **Superseded in part:** A transfer no longer carries the writes, and the fetcher's threads and the rate rules for donors are removed: see [catch-up](catch-up.md). |
| [catch-up.md](catch-up.md) | How does a node catch up under heavy writes, without pulling its donors behind? |
| [crowds-and-loads.md](crowds-and-loads.md) | When do replicas fetch side by side, which donor does each get, and how does a snapshot load on several threads? |
| [returning-replica.md](returning-replica.md) | Why did a paused replica not come back during a burst, and what limits it now? |
| [lost-files.md](lost-files.md) | What should a running node do when its files are removed? |
| [accounting-for-survivors.md](accounting-for-survivors.md) | How does a recovery find the newest writes, even in a replica's memory? |
| [listing-replicas.md](listing-replicas.md) | How does a recovery know of a replica that its survivor never heard of? |
| [archive.md](archive.md) | How is the whole log kept outside the cluster? |
| [retained-log.md](retained-log.md) | How much log should a voter retain? |
| [log-parity.md](log-parity.md) | How does a log outlast a bad block in its last batch? |
| [sector-stamps.md](sector-stamps.md) | How is damage to the last write told from a tear? |
| [held-room.md](held-room.md) | How does a voter keep room for its next checkpoint? |

## Clients and operators

| Entry | Question |
|---|---|
| [change-feed.md](change-feed.md) | How does any node give many consumers the acknowledged writes, at no cost to writers? |
| [mirrors.md](mirrors.md) | How do four languages get whole values, a bounded mirror and a wait, from one copy of the logic? |
| [sorting-changes.md](sorting-changes.md) | How do a thousand consumers of separate prefixes keep up with one node? |
| [convoys-of-consumers.md](convoys-of-consumers.md) | How does a crowd of consumers that is behind catch up? |
| [mirror-readers.md](mirror-readers.md) | How do threads read a changing mirror without a lock? |
| [shared-exports.md](shared-exports.md) | How do many mirrors of a few keys start without copying the table? |
| [groups.md](groups.md) | How does a node return all of an account's positions at one number, and never lack one? |
| [groups-arrears.md](groups-arrears.md) | How can one write change thousands of groups, and hold up no turn of its node? |
| [resp-server.md](resp-server.md) | How does one thread serve many clients, in order? |
| [sums-on-the-wire.md](sums-on-the-wire.md) | How does a library know that no bit flipped between it and its node? |
| [binary-requests.md](binary-requests.md) | How do the libraries send a write, so that a node spends little on it? |
| [client-threads.md](client-threads.md) | What does a write cost a client thread and each library, and what made it cheaper? |
| [client-libraries.md](client-libraries.md) | What happens to a pipeline behind a refused write? |
| [one-client-core.md](one-client-core.md) | How does Python bind the C++ client, and still lose no outcome to a signal? |
| [forks-and-threads.md](forks-and-threads.md) | Why is a forked child refused, and why does an outcome stay with its thread? |
| [finding-nodes.md](finding-nodes.md) | Who decides which nodes exist, which to trust, and when a feed leaves one? |
| [gateway-client.md](gateway-client.md) | How do many threads share one name and one pipeline, and how long does a read wait for a node? |
| [fencing-client-names.md](fencing-client-names.md) | How are two clients kept from sharing one name, and how does a full table still take overwrites? |
| [keep-free.md](keep-free.md) | How is one program kept from filling the table for all? |
| [tickets.md](tickets.md) | How is a stock client that resends kept from applying a write twice? |
| [bulk-load.md](bulk-load.md) | Where does an import keep its progress, and how fast is it? |
| [fields-in-the-tools.md](fields-in-the-tools.md) | How do imports, exports, `changes` and an audit of old data use layouts? |
| [spilling-tools.md](spilling-tools.md) | How do `restore`, `export` and `changes` read a book that is larger than their memory? |
| [import-prefix.md](import-prefix.md) | How does an import hold up only its own keys, and which keys has a spreadsheet damaged? |
| [legacy-folder.md](legacy-folder.md) | What of the earlier formats could be confined to one folder, and what could not? |
| [export-ends.md](export-ends.md) | How does an import know that an export was cut short? |
| [format-gate.md](format-gate.md) | How does a cluster change its format with no stop, and with a way back? |
| [operating.md](operating.md) | What did systemd, an upgrade and two cores show, and where did the tests spend their time? |
| [watching-a-node.md](watching-a-node.md) | How is a stuck node watched, stopped and restarted? |

## Testing and measuring

| Entry | Question |
|---|---|
| [switch.md](switch.md) | How does the lab deliver a broadcast to 64 nodes in time? |
| [benchmark-method.md](benchmark-method.md) | How is every answer checked at full speed, and lag taken fairly? |
| [trading-workload.md](trading-workload.md) | How is every answer of a realistic mix of writes checked? |
| [election-model.md](election-model.md) | What did Spin find in the election rules? |
| [simulator.md](simulator.md) | What did the simulator find, and what does it miss? |
| [torture.md](torture.md) | How are the promises checked from the clients' record alone? |
| [fuzzing.md](fuzzing.md) | Do the parsers, the log and the clock hold up to bad input and to the kernel's rules? |
| [planted-bugs.md](planted-bugs.md) | Which check catches which bug? |
| [tracing-stalls.md](tracing-stalls.md) | What stalls a node's thread long enough to cause an election? |
| [flaky-tests.md](flaky-tests.md) | Why did tests fail once in many runs, and which of those were real faults? |
| [faster-tests.md](faster-tests.md) | Where does the time of `scripts/test` go, and what shortened it? |
| [cost-of-the-last-losses.md](cost-of-the-last-losses.md) | What do layouts, tickets and sector stamps cost a cluster together? |
| [instruction-budget.md](instruction-budget.md) | How does a test notice that a stage has become slower, on any machine? |
| [lab-limits.md](lab-limits.md) | How does the lab keep its disk and switch from hiding a gain? |
| [refusals-under-load.md](refusals-under-load.md) | What refuses reads at a high rate, and how soon can the pace end it? |
| [fair-measure.md](fair-measure.md) | How can one machine show what each role carries on a machine of its own? |
| [whole-load.md](whole-load.md) | How do 64 replicas, 1.5 million writes and 20 million reads fit on 32 cores? |
| [lag-without-a-clock.md](lag-without-a-clock.md) | How can users measure a replica's lag on their own switch, with no shared clock? |
| [long-pauses.md](long-pauses.md) | What causes the long lags of a minute under load, and what limits 30 million keys? |
| [figures-0.3.0.md](figures-0.3.0.md) | What did release 0.3.0 measure? |
| [figures-0.4.0.md](figures-0.4.0.md) | What did each run for release 0.4.0 give, beside the code before it? |
| [figures-0.5.0.md](figures-0.5.0.md) | What did each run for release 0.5.0 give, beside the code before it? |
| [figures-0.5.1.md](figures-0.5.1.md) | What did each run for release 0.5.1 give, beside each target? |
| [figures-0.6.0.md](figures-0.6.0.md) | What do the fixes of release 0.6.0 cost in writes and reads? |
| [figures-0.7.0.md](figures-0.7.0.md) | What has the work on the write path gained over 0.6.0? |
| [tables-0.7.0.md](tables-0.7.0.md) | What did the manual say of 0.7.0's speed, large tables included? |
| [figures-0.8.0.md](figures-0.8.0.md) | What did the fixes of 0.8.0 cost in speed? |
| [tables-0.8.0.md](tables-0.8.0.md) | What did the manual say of 0.8.0's speed? |
| [figures-0.9.0.md](figures-0.9.0.md) | What did 0.9.0 gain over 0.8.0, and what got slower? |
| [outside-check-0.5.0.md](outside-check-0.5.0.md) | What did the torture, the simulator, an upgrade and power cuts show of release 0.5.0? |
| [outside-check-0.5.1.md](outside-check-0.5.1.md) | What did the same checks, and a rolling upgrade, show of release 0.5.1? |
| [outside-check-0.7.0.md](outside-check-0.7.0.md) | Do the promises hold through death notices, real power cuts and switches, and what was not checked? |
| [release-checks-0.7.0.md](release-checks-0.7.0.md) | Do older files, an upgrade, the package, a fresh clone and untidy input work with release 0.7.0? |
| [release-checks-0.7.0-simulator.md](release-checks-0.7.0-simulator.md) | Does release 0.7.0 pass fresh seeds and tortures, and is every planted bug still caught? |
| [release-checks-0.8.0.md](release-checks-0.8.0.md) | What was checked for release 0.8.0, on which code, and what was not? |
| [release-checks-0.9.0.md](release-checks-0.9.0.md) | Do an upgrade from the real 0.8.0, the package, fresh seeds and the planted bugs pass with release 0.9.0? |
| [old-scripts-on-0.9.0.md](old-scripts-on-0.9.0.md) | Do the bugs that the testers of earlier releases staged stay fixed in 0.9.0? |
| [outside-check-0.9.0.md](outside-check-0.9.0.md) | Do the promises hold for the new clauses, tickets and the voters' word, at 64 replicas and across two sites? |
| [outside-check-of-0.9.0-disks.md](outside-check-of-0.9.0-disks.md) | What did a tester find in the disks, witnesses, holds and checksums of 0.9.0, and are their tests as strict? |
| [outside-check-of-0.9.0-fixes.md](outside-check-of-0.9.0-fixes.md) | Do the testers' own fixes of 0.9.0 cover their kinds, and are the last changed tests as strict? |
| [outside-check-of-threads.md](outside-check-of-threads.md) | Do the promises hold with several appliers, several sequencers and a sender? |
| [outside-check-of-two-sites.md](outside-check-of-two-sites.md) | Do the promises of two sites hold, and what was not checked? |
| [outside-check-of-groups.md](outside-check-of-groups.md) | Do the promises hold for `FIND`, and for a feed that leaves misfits out? |
| [outside-check-of-last-losses.md](outside-check-of-last-losses.md) | Do the fixes to the last losses of 0.6.0 hold, and what was not tried? |
| [outside-check-of-0.9.0-fields.md](outside-check-of-0.9.0-fields.md) | Do layouts, tickets and the Python binding hold, and are the changed tests as strict? |
| [separate-machines.md](separate-machines.md) | What did power cuts and the full size show on separate machines? |
| [two-histories.md](two-histories.md) | How does a consumer notice that the voters have given a number out again? |
| [two-sites-apart.md](two-sites-apart.md) | On separate machines, does a switch, a promotion or a rolling upgrade lose a confirmed write? |
| [where-the-time-goes.md](where-the-time-goes.md) | How far is each phase of the full-size job from the hardware's limit, and why? |
| [full-size.md](full-size.md) | What does 0.9.0 do with 64 followers of 30 million keys, beside 0.8.0? |
