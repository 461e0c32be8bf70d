# K207: A number that `recover` discarded is still given out

## Found by

The outside check of the fixes to elections and recovery.

## How it showed

A survivor held an uncommitted write 3, and the lost voters had acknowledged another write 3. After `recover`, `READAFTER 3` is refused, as [K109](K109-recovery-gives-number-to-refused-write.md) intends. But:

- A resend of the survivor's write, `RECEIPT` and `last_outcome()` answer 3. `ONCENAMES` on that connection then gets `ERR DISCARDED`.
- `changes` lists the write as 3, and its count of discarded numbers leaves 3 out.
- Once the new cluster has a checkpoint, `restore --log VOTER --until 3` from an older backup makes a cluster that serves `READAFTER 3`.

## Cause

Receipts and records keep their old numbers. `describe_opening` sees only a record's header. `last_committed` looks for an earlier recovery only from the folder's checkpoint on.

## Fix

It is open. It was found too late for a fix to be built and tested. The search for earlier recoveries should start at the restored point, and a receipt of a discarded number could answer with the recovery's own.

## Test

`test_a_write_that_recover_kept_is_not_answered_with_a_lost_writes_number` is expected to fail. It shows the first of the three.

## Cost

None.

## Tries and wrong guesses

None was built.
