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
