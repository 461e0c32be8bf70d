# An outside check of the last fixes of 0.9.0

The testers of 0.9.0 had fixed their own findings, and several tests had changed with no second reader. A tester, which is a model and wrote none of that code, read it and staged cases on the real programs. The machine had about ten threads for each core, so nothing here is a timing.

It found [K2080](bugs/K2080-witnesses-half-heard-across-an-upgrade.md), a loss that needs a later format, and [K2081](bugs/K2081-no-snapshot-without-spare-cores.md), an outage of one node.

## The fixes

| Bug | What was tried for the rest of its kind | Found |
|---|---|---|
| K1943 | Staged a witness that missed the election, and two sound voters beside three that were put back. | K2080 |
| K1942 | Read each way in which a node's format rises. | Nothing more within the fault model |
| K1941 | Read the start of a plain replica, too. | See the limits below. |
| K1902 | Ran 200 random transactions with an `IF` over typed clauses, whose layout came before or after they were queued. | All 125 that reached too far were refused, and no later command was skipped. |
| K1901 | Read `recent` in C, C++ and Java, and Python's and Java's limit on a read's age. | Nothing. The node refuses an age that is out of range. |
| K1900 | Read the errors of the spilling table, and the handlers of `changes`. | Nothing |
| K1661, K1904 | Read where an era comes from after a restart, a wipe and an old copy, and whether `INFO` gives an era and a number of one moment. | Nothing |
| K1860 | Read each use of a report's life and of a beacon's time. | Nothing |
| K1861 | Read when writers stop giving way, and whether a few replicas can make them. | Nothing |

K1943 is now in the simulator, as `RolledBack`, and in `gate.pml`, as `ROLLBACKS`. Without the fix, the simulator reports a second primary of an epoch, and the model breaks `witnessed_record_survives`. With it, both scenarios passed 300 fresh seeds, and `--rollout` passed 400 from seed 20800001.
The model held with two elections and a rollback (374,122 states), and the suite searches one election, a restart and a rollback (110,704).

These limits were found by reading, and not staged:

- A witness cannot hear voters that were put back to before a change of the cluster key, once it has dropped the old key. That is K990, with no witness heard.
- Voters of a later release that are put back take the later format from their witnesses' frames, until they restart.
- If a later release keeps the table's version, an earlier plain replica exits on a table that was kept after the upgrade, even beside a restored cluster. Removing that file mends it.

## The changed tests

| Test | As strict as before? |
|---|---|
| `Trial::has_quorum` | Yes. Without a rollout it is unchanged. With one, it leaves out a voter that is about to exit, and every run must still make progress once all nodes run. |
| `test_sanitized.py` | Yes. It waits for the same count. |
| `test_named_causes.py` | No. It took any failing status, even a crash. It now takes only 1 and 4. Its wait for `status` asks for the same warning. |
| `test_date_steps.py`, `time_search_test.cpp` | They follow a promise that was changed on purpose. A search by time may now pass over a write of 0.7.0 that is stamped after the upgrade, as the manual says. They still check the exact write, and `GONE` for an earlier time. |
| `test_every_count…` | Yes. The node that must apply alone now says so in its settings. |
| `test_cable.hpp` | Yes. It returns the same frame, or none after its wait. |
| `file_test.cpp` | Yes. The one check that went was for readers that map a table's file, whose code went with it. |
| `test_growth.py`'s bound of 10 s | It was never tighter. It shows that growth withdraws no table, but it would miss a stall of up to 10 s. Only `benchmarks/growth.py` would see that, and a tighter test would fail by chance. |
| `skips.py` | Two reasons come only from a sanitizer's build. The third, a lack of a real-time policy, could hide one test on another host, but each skip is printed. |
| `StalledWriter`, and the RESP tests' client | Yes, and stricter where a silent server passed for a closed connection. The longer wait is only under sanitizers. |
| `test_a_refusal_is_in_doubt…` | Yes. It has the same assertions, and a relay now loses the refusal that it used to outrun. |

## Untested corners

**Spare appliers.** A replica and a standby were each paused eight times under 24,000 changes of two patterns' keys, with a feed and a mirror on that node. Its threads had a raised priority, so that they could borrow on a busy machine.
They borrowed in 7 and 2 of those rounds. After each, 82 groups through both interfaces, every change of the feed and 100 keys of the mirror were right, and the hashes agreed.

**`log_room_bytes`.** It only sets the pace of a log beside a checkpoint. A table of 13 MB took 6,000 writes of 40 kB on disks of 40 MiB and of 64 MiB, through a kill of one voter and of all five. Every read and the final state matched the replay.

**`loaders_of`.** A replica started empty, and with a kept table, under eight mixes of settings and allowed cores. A preloaded library stood in for the cpuset. Two mixes showed K2081, and one with no allowed core stopped the start with its reason.
By the code, the copy of a table at a clean stop also fails if the process has lost all the cores that it started with. The next start then loads as after a crash.

## K1940 stays open

A piece could stay short until the node grows, since a lock skips pages beyond a file's end. But a damaged slot could then send a reader there, and kill it with `SIGBUS` where it now refuses. Mapping with no access has the same flaw. Either needs a new bound in each read, so neither is small.

## A second reading of the last changes

Another tester, also a model that wrote none of them, read the fixes of K2020, K2080 and K2081 and the doubled batches. It found no loss and no wrong answer. It built nothing, so it saw no test fail without its fix.

**K2020.** Behind a cut link, it sent `WAITREMOTE 0` after 21 cases, each on a new connection. They had failed guards with `ONCE`, a ticket or neither, `MULTI`, a skipped `IF`, writes that change nothing, `CLAIM`, `RELEASE`, `LAYOUT` and resent copies.
Nineteen got `BEHIND`. `RECEIPT` and `OUTOFORDER` take no number, and got the error for a connection with no write. `RESET` is no command, and clears nothing. A resent copy of a failed guard waits for the newest write, even if its own number is confirmed, which errs on the safe side.

**K2080** was only read. It does nothing in 0.9.0, which has one format of frames. A later release that changes the body of a probe or an objection must also send the earlier body, since only the header's format is lowered.

**K2081** was only read. No other thread of a snapshot's load goes on the spare cores. A node that loses all of its configured `background_cores` while it runs still fails to grow or to run a background command, with an error.

**The doubled batches.** A batch of 16 KiB has at most 585 clauses and still at most 256 writes, so it has fewer clauses and bytes than the largest single write. The queue uses 32 of its 256 slots. The room in the ring and the table, and a connection's charge, come from each batch's real size. The limits on the undo log and on the arrears of groups do not depend on it.
Four connections then pipelined 24,000 `ONCE` writes, of up to about 1,000 clauses, which changed two patterns' groups. 2,965 failed a guard. The primary was killed with five `sequencer_cores`, and paused with six, after under a third of them, and the shards of both primaries worked.
Every outcome matched a replay, and a resend of them all got the same replies. All six nodes had the right 82 groups, through both interfaces, and one hash. Each case ran once, on four busy cores.

| Test | As strict as before? |
|---|---|
| `SendersDuty.LastsOnlyAsLongAsAStream` | Yes, but for one more flush, which the code needs after it takes a frame back. A sender that stays on duty still fails it. |
| `SendersDuty` and `ScriptedNode` at the highest priority | Yes. No assertion or limit changed, and the stalls that they test are staged. A list of scripted nodes ends in the order in which it was made, so the program's later tests keep that priority. |
| `test_named_causes.py` | It is stricter. It takes only the two documented statuses. |
| K1943's lab test | It has the same rollback and assertion. One more write lets the witness learn that the first was acknowledged, which nothing promises sooner. |
