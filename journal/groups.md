# Groups of keys

How does a node return all of an account's positions at one number, in microseconds, and never lack one? [The design](../docs/design/groups.md) describes the result.

## The problem

`LIST` looks at every key. Among 3.2 million, 30 positions took 0.6 s locally, and an instrument's holders 8 s from Python. Reading the listed keys afterwards gave 4,124 false breaks under load, since the list and the values were of different numbers.

The aims, among 30 million keys and beside 500,000 writes a second, were 30 positions in 20 µs locally and 200 µs over RESP at p99, and 100,000 holders in 100 ms.
The floor for 30 positions is four cache misses in a row: a root, a leaf, the slots and the entries. With the copying and verifying of 30 entries, that is about 3 µs.

## The options

| Option | Outcome |
|---|---|
| One ordered index of all keys | Not built. Every creation would walk a deep tree, and holders do not share a prefix. |
| Chains through the entries | Not built. Every entry would grow, on nodes without patterns too, and there is no stable cursor. |
| Lists in the log | Not built. They would enlarge the log, and change what is `FULL`. |
| Pages that are entries of a third key space | Sketched on the earlier table, at rest: 8 µs at p99, 14 bytes a key, and 0.8 µs more for a creation by account, or 2.5 µs by instrument. But today's table is shared out by key, so a page would belong to another thread than its key. The state hash, snapshots, the capacity and the undo log would each need an exception. |
| One more shard, which alone writes groups | Not built. Every round and batch would wait for it, and loads and rewinds would need a path of their own. |
| Members as 64-bit hashes | Not built. Nodes would be simpler, but groups and cursors would depend on the secret, and keys would come in no order. |
| **Checked B+ trees at the end of the table's file** | Chosen. Two calls in `Store` cover appliers, shards, loads and rewinds. The file's life covers warm restarts, moves, permissions and other writers. |

Within that choice:

- A parent holds its child's check. That one mechanism finds torn copies, flipped bits and old blocks. With only a check of its own, an old leaf would pass, and silently lack a key.
- The check covers a version. Otherwise a leaf that gains keys and then splits can return to its old bytes with a smaller range, and a reader would confirm it.
- A tree that has no room is given up before anything in it changes. A failure half way would leave links that the scrub takes for damage, and the node would reload for ever.
- Damage to a group reloads the whole table. Deriving only the groups again would be quicker, but is a second way to build them.
- The options of `FIND` come before its pattern. After it, `FIND pos:?:?:* AFTER 5` would be a valid request for an empty group.
- A last `*` takes the rest of the key. Otherwise an instrument with a colon in its name would drop out of a risk check.

## Measurements

All but the last table are from a virtual EPYC of family 25 with 32 cores, which ran nothing else but had other tenants.

`groups_benchmark 70000` makes 2.1 million keys in no order. A profile of the first version had 23% of its samples in the copying of a block, for which GCC used `rep movsq`, and 8% in the function that takes a tree's lock.
The second version copies with vector moves, and fetches all patterns' roots first. The two changes were timed only together. These are nanoseconds for a creation, in three alternating runs:

| Patterns | First version | Second version | Bytes a key |
|---|---|---|---|
| None | 409, 363, 439 | 391, 367, 383 | 0 |
| By account | 1,150, 1,593, 1,146 | 1,145, 1,088, 1,105 | 12.6 |
| By instrument | 1,269, 1,293, 1,208 | 1,146, 1,100, 1,095 | 12.5 |
| Both | 2,143, 2,080, 2,155 | 1,960, 2,096, 1,855 | 25.2 |

So the guess that the string instructions were the cost was mostly wrong, since the gain is about a tenth. Removals with both patterns took 2,280, 2,369 and 2,377 ns before, and 2,160, 2,135 and 2,976 after.

`benchmarks/find.py` first ran at its full size with these medians and 99th percentiles. Every answer was right.

| Library | 30 positions, locally (µs) | Over RESP (µs) | 100,000 holders, locally (ms) | Over RESP (ms) |
|---|---|---|---|---|
| C++ | 9 / 12 | 84 / 189 | 24 / 38 | 72 / 87 |
| C | 7 / 13 | 103 / 4,718 | 27 / 30 | 83 / 224 |
| Java | 17 / 39 | 111 / 1,031 | 58 / 71 | 159 / 183 |
| Python | 49 / 112 | 200 / 293 | 101 / 103 | 260 / 300 |

C++ met all the aims, and C the local ones. Java met only that for holders locally, and Python none. The slow figures of C and Java over RESP came one after the other, with 54 refusals, though both run the same code as C++.
The host withheld 131 core-seconds in that run, but nothing ties those to these seconds. Each figure for holders rests on 5 to 44 finds.

An empty replica loaded those 30 million keys in 8.6 s without patterns, and in 85.9 s with both. That is 1.3 µs for each key and pattern, on one thread, and led to [sorted batches](#loading-in-sorted-batches).

One run with 3 million keys, on an EPYC of family 26, had no refusal. These are medians and 99th percentiles:

| Library | 30 positions, locally (µs) | Over RESP (µs) | 10,000 holders, locally (ms) | Over RESP (ms) |
|---|---|---|---|---|
| C++ | 4.2 / 7.7 | 46 / 92 | 1.3 / 1.5 | 4.9 / 7.2 |
| C | 4.5 / 8.1 | 47 / 95 | 2.0 / 2.9 | 7.4 / 9.5 |
| Java | 6.8 / 14.2 | 57 / 118 | 3.5 / 4.7 | 7.4 / 10.7 |
| Python | 15.8 / 32.3 | 87 / 152 | 4.6 / 5.1 | 9.7 / 13.2 |

## Loading in sorted batches

During a load, each tree [notes its changes](../docs/design/groups.md#loading), sorts them, and is rebuilt from its leaves up with nodes four fifths full.
These are nanoseconds for a creation, from a first trial with `groups_benchmark 70000` on three shared cores of family 26:

| Patterns | One key at a time | In batches | Bytes a key, each way |
|---|---|---|---|
| None | 367 | 316 | 0 |
| By account | 918 | 735 | 12.6 and 11.3 |
| By instrument | 1,030 | 708 | 12.5 and 11.6 |
| Both | 1,763 | 969 | 25.2 and 22.9 |

The batches ran second, on a table that had been used and cleared. The first row runs the same code both ways, so it shows that bias or the noise.

That trial had two faults. A tree that ran out of room half way kept its blocks, so all 100 groups of a test were refused where some should have been served. And all the last merges ran in one turn of the node's thread.
Now a lost tree frees its blocks, the last merges take turns, and a tree of over 1 MiB takes no more notes. So a pattern with a few huge groups gains little.

The finished code (380310c3) and the code before it (ec2b4eb6) then ran `groups_benchmark 30000` in turn, on 32 quiet cores of family 25. These are nanoseconds for a creation:

| Patterns | Before | In a load, after | Outside a load, after |
|---|---|---|---|
| None | 384, 334, 365 | 334, 321, 324 | 353, 333, 314 |
| By account | 1,010, 1,040, 1,041 | 729, 744, 728 | 1,044, 1,000, 1,015 |
| By instrument | 1,032, 1,050, 1,022 | 765, 768, 708 | 1,097, 1,087, 997 |
| Both | 1,671, 1,721, 1,640 | 1,202, 1,091, 1,055 | 1,866, 1,747, 1,647 |

In one full run of `benchmarks/find.py` there, a replica loaded 30 million keys in 8.8 s without patterns, and in **49.3 s with both, against 85.9 s** on an earlier day.
That is still 0.7 µs for each key and pattern, all on one thread. Merging on other threads is the next step, and was not built.

[The tables below](#the-full-run) have that run's finds. The host was calm, the writes held 500,000 a second, and no answer was wrong or refused.
C++ and C met both local aims, and Java and Python only that for holders. Over RESP, only C met the aim for positions, with 193 µs against the 210 of C++, which runs the same code.
No library met the aim for holders over RESP at p99, and only C++ at the median. So the two runs put RESP at the edge of its aims, on either side.

A review planted three faults in the batches: an end that skips trees which were settled before, groups that can be read during a load, and a sort that reorders one key's changes. The unit tests caught each.

## The full run

These figures are for keys like `pos:0000042:010007`, on an EPYC of family 25, from the benchmarks (`testing/bench/README.md`):

| | No pattern | One | Two |
|---|---|---|---|
| Memory for each key that matches | 0 | 12.6 bytes | 25.2 bytes |
| Creating a key in the table, on one thread | 0.3 µs | 1.0 µs | 1.7 µs |
| An empty replica's load of 30 million keys | 9 s | Not measured | 49 s |

This is one run of `benchmarks/find.py` on the same machine, among 30 million keys with values of 64 bytes, and beside 500,000 writes a second. Each cell is the median and the 99th percentile.

| Library | 30 positions, locally (µs) | Over RESP (µs) | 100,000 holders, locally (ms) | Over RESP (ms) |
|---|---|---|---|---|
| C++ | 11 / 14 | 91 / 210 | 41 / 46 | 82 / 162 |
| C | 7 / 12 | 91 / 193 | 26 / 31 | 106 / 115 |
| Java | 23 / 69 | 87 / 208 | 71 / 72 | 111 / 117 |
| Python | 24 / 73 | 227 / 451 | 53 / 80 | 225 / 227 |

Each figure for holders rests on 6 to 45 finds, so its 99th percentile is the slowest of those.

## What the tests missed at first

Of five planted faults, two passed the first tests. Without the comparison of a link's check, readers still refused, because they confirm their leaves afterwards; only a writer would have adopted an old leaf.
Without the lowering of marks, a rewind still worked, because undoing a change overwrites its leaf's mark; only the other half of a split keeps it. Each now has a test of its own.
