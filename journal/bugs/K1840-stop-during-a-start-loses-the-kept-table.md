# K1840: A stop during a slow start lost the kept table

Status: fixed.

## Found by

A model that read the steward's time limit against the steps of a start.

## How it showed

A voter was held for 6 s in its start, after it had taken its table back, and got SIGTERM. It exited with "a thread is stuck", and its next start loaded the whole table again. A plain replica's kept table may be the last copy of a write.

## Cause

A start empties the table's file as it copies it, so from then on only memory holds the table. The steward gave a stop about 3 s, and counted them while the start was still at work. A large table takes longer.

## Fix

If a start finds a kept table, a stop waits for it, for up to 30 s and 1 s for each 10 MiB of `memory`. The node then leaves the table as at any clean stop. A start with no kept table is still cut short, which is as safe as a crash, and now says so.

## Test

`test_a_stop_during_a_slow_start_keeps_the_table`.

## Cost

A stop waits longer for a start that is stuck. SIGKILL still loses the kept table, so a container needs a stop timeout that covers both copies.

## Tries and wrong guesses

Counting the process's processor time as progress was considered. A polling thread would then keep a stuck start alive for ever.
