# K889: one legal write deposed every primary, and made replicas refuse

Status: fixed.

## Found by

Three testers (models) of 0.7.0: of the table, of the clients, and in a review of the code.

## How it showed

With four patterns, a write that removed 1,000 keys of 900 bytes took about 200 ms, and deposed the primary in 8 tries of 8. On a replica, such a write had reads of other keys refused for up to 102 ms.

## Cause

A turn was bounded by the bytes of its requests or records. Each key also changed a tree for each pattern, and nothing counted that. Long keys made those trees deep.

## Fix

The groups count their work, and put off what exceeds a turn's share, whether writes are decided, applied or taken back. See [the decision](../groups-arrears.md).
Trees of long keys are also shallower: a branch holds only what divides two leaves, and a node with a long first item has room for more after it.

## Test

`grouped_writes_test.cpp` counts the blocks of each turn, for the largest write and for many small ones, with short and long keys, and with no pattern and 16. Its ceiling is 3,000, and without the limit turns took over 60,000.
`arrears_test.cpp` and `concurrency_test.cpp` check what readers and the scrub see meanwhile, and `test_grouped_writes.py` runs such writes on a cluster.

## Cost

Finds of a tree with arrears wait, and 128 KiB more of marks. The queue takes up to about 5 MiB, or 64 MiB after many writes are taken back. Matching a write's keys against the patterns is still done in its own turn, as is the rest of a large write (K376).

## Tries and wrong guesses

Shorter items in branches were not enough, since keys that differ only at their ends have no short one.
