# Groups may fall behind their table

## The problem

One write can ask for 16,384 changes of trees. Made in one turn, they deposed primaries and made replicas refuse ([K889](bugs/K889-grouped-write-deposed-every-primary.md)).

## The options

| Option | Result |
|---|---|
| Cheaper trees alone | With short items in branches, 16 writes of 1,000 keys of 1 KB that differ only at their ends took 7.1 s, with 16 patterns and six nodes on four cores. With more room after a long first item they took 3.6 s. Both were kept, but no turn may take a fifth of a second. |
| A lower limit on a write | Not built. It would refuse writes that 0.7.0 took, and the primary cannot see the replicas' patterns. |
| Making a write in slices, and publishing it after the last | Not built. Heartbeats would go on, but a replica that has not published a committed write must refuse all reads. |
| A thread for the groups | Not built. Every find after a small write would wait for a thread that may share its core. |
| Making a turn's share at once, and queueing the rest | Chosen. Those 16 writes caused no election, where 0.7.0 refused them all. 600,000 small creations with two patterns took 4.7 s, against 4.9 s, in one run each. |

## Why

Groups are derived data, so neither a write nor a read of keys has a reason to wait for them. Only finds must, and only those of trees with arrears. [The design](../docs/design/groups.md#arrears) has the rules.

## Wrong guesses

These three were caught on paper.

- A late change was to mark its leaves, as others do. But marks are shared, so its old number could have hidden a newer write that was not yet published. Late changes have marks of their own.
- The queue was to have a fixed limit. Under overload it would then never empty, and finds would starve. So the limit falls while the arrears last.
- The scrub's second look assumed that nothing changes the table beside its writer. It now looks again if arrears were being made. Without that, `concurrency_test.cpp` finds false damage.
