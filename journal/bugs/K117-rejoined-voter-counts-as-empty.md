# K117: A voter that had rejoined still counted as empty after a power cut

Status: fixed.

## Found by

The second outside check of 0.5.1, on the core.

## How it showed

A voter was replaced, caught up, said `joined:1` and served reads. After a power cut that cost two other disks, three sound folders elected nobody, even after a restart of all five.

## Cause

An election by all five needs three folders that are founded. The voter saved that flag only after it had joined, behind whatever its log had yet to sync.

## Fix

`Log::joined()` now also waits for the promise with that flag to be durable. Confirming as a joined voter, serving and `INFO` all go by it. The model already set the flag in the step that joins, so the code now matches it.

## Test

`Founding.AVoterThatStartedEmptyCountsAsFoundedFromTheMomentThatItJoins` in the simulator fails without the fix. Every simulated turn now checks that a joined voter's folder is founded. The simulator's nemesis had waited for the flag before it spoiled another disk, which hid the bug, and no longer does.

## Cost

A voter that started empty joins one sync later.

## Tries and wrong guesses

None.
