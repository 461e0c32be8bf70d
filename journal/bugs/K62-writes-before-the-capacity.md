# K62: a new cluster acknowledged writes that four voters could not hold

Status: fixed.

## Found by

The outside checks of 0.5.1, on commands and on leads in the protocol.

## How it showed

The first primary of a new or restored cluster had more `memory` than the others, and clients were waiting. It acknowledged more than their tables could hold. They called their tables unsound, no snapshot fitted, and the cluster stayed down.

## Cause

The primary took writes as soon as its epoch opened, and logged the capacity only at its next roll call. Until then it decided `FULL` by its own `memory`.

## Fix

The epoch counts as opening until the table has applied a capacity, and `Primary::submit()` asserts that it has one.

## Test

`test_a_new_clusters_first_writes_are_held_to_what_most_voters_have`. Every simulator run also checks that no write precedes the capacity.

## Cost

A new cluster's first write waits a few milliseconds longer.

## Tries and wrong guesses

None.
