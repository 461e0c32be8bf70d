# K296: an acknowledged write is left out as a misfit

## Found by

A review of the open bugs of 0.6.0.

## How it showed

An old value was put into the primary's table, forged to have the present one's check. A write that patched it was acknowledged, and every node then left it out, as [K191](K191-a-patch-that-no-table-can-apply.md) describes.

## Cause

The primary decides a write from its own table, and standbys confirm the log, whether or not they have applied it.

## Fix

None is complete. No sound table can apply the write. Some damage passes a check of any size: here about one random change in four billion, and no single flip that is known.
A primary with such damage could as well pass a guard wrongly, which leaves no misfit.

## Test

`test_a_write_that_is_left_out_was_not_acknowledged` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Answering only once two standbys have applied a write would turn this answer into `UNKNOWN`. It was not built. It changes the rule for acknowledging every write, makes writers wait for standbys that are reloading their tables, and leaves the wrong guard.
