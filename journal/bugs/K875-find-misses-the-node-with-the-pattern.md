# K875: a find never reached the node with its pattern, or was wrongly told `no_pattern`

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

Three replicas that were cut off kept finds from the healthy node with the pattern. A node that had gained a pattern still counted as lacking it when it paused.

## Cause

Stale nodes used up a find's tries, and the note that a node lacked a pattern never ended.

## Fix

A find tries every node. The note ends after its 10 s, or when the node serves the pattern.

## Test

`test_a_find_reaches_the_one_node_that_has_gained_its_pattern`, in both languages.

## Cost

A find that every node refuses takes longer to fail.

## Tries and wrong guesses

None.
