# K888: full groups ended their nodes, and voters then could not start

Status: fixed.

## Found by

A tester (a model) of the table in 0.7.0, which searched for the keys.

## How it showed

With `find.memory` used up, three short `PUT`s to each of 3,000 accounts aborted every node with the pattern. Voters had those writes in their logs, and aborted again at each start.

## Cause

A key that fitted its leaf was taken to need no block. But a split can leave half of a branch overfull, and the next change beneath it split that half, out of the spare blocks. Once they were gone, an assertion failed.

## Fix

A change that may not grow now splits and joins nothing, so it takes no block, and a removal cannot fail. Beyond that, any broken invariant within a change of a tree loses that tree, and the node goes on.
A start replays its log through the same code.

The other assertions of `src/state`, `src/server/resp` and `src/server/feed` were listed. Most guard the order of calls. Those on a request's own contents were read against their callers:

| Assertion | What keeps clients from it |
|---|---|
| A node's bytes, in `Node::splice` | A split leaves three of the longest entries, a change adds one, and there is room for five. It would now lose only its tree. |
| A batch's clauses, in `Draft::make` | The largest write counts as under 42,000, of 65,535. |
| The size of `EQUALS`, and a write that forgets its own client | `WriteBuilder` refuses both. |
| An entry's size, in `Heap` | `Store::put` checks it first. |
| The shape of a `ONCE` record | No client can name a key of that space. |

## Test

`FullGroups.KeepTheirSpareBlocks` has the tester's keys, and hit the assertion without the fix. `FullGroups.SplitNoNodeForAKeyThatFitsItsLeaf` fails if only the rule on splits is taken out.
No known keys break an invariant now, so that path was tried once, in a build with no spare blocks. Every answer was right or refused. The scrub then took the half-changed tree for damage, after which a node reloads its table.

## Cost

None.

## Tries and wrong guesses

With the shorter items in branches that K894 brought, the tester's keys no longer fit their leaves. So they alone would not have tested the rule, and the second test was added.
