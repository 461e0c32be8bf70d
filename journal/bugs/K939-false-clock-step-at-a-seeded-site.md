# K939: a seeded site said that a clock was set back

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

`changes --from-time` failed for a time between the seed's last write and the new site's first election, though the log had every later write.

## Cause

The fix of [K837](K837-time-cursor-skipped-writes.md) never let a seed's opening vouch for earlier writes, since its stamp was copied from the backup.

## Fix

That stamp is marked like any other if an earlier write is later, and the opening vouches unless it has the mark.

## Test

`test_a_time_after_the_seeds_last_write_is_found`.

## Cost

None.

## Tries and wrong guesses

None.
