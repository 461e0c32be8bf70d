# K929: a new archive waited at a hole from before its start

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

One voter retained write 1 from before a snapshot, and another was down. A new archive stored that write, waited at the hole after it, and missed writes that were made meanwhile.

## Cause

The first fix of [K868](K868-new-archive-starts-late.md) asked for write 1, which a retained part can give.

## Fix

A new archive starts at the oldest write from which any voter's log is unbroken, as `changes` does.

## Test

`test_a_new_archive_starts_after_a_hole_in_the_voters_logs`.

## Cost

None.

## Tries and wrong guesses

None.
