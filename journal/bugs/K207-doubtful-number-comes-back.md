# K207: A number that `recover` discarded was still given out

Status: fixed.

## Found by

The outside check of the fixes to elections and recovery.

## How it showed

A survivor held an uncommitted write 3, and the lost voters had acknowledged another write 3. After `recover`, `READAFTER 3` was refused, as [K109](K109-recovery-gives-number-to-refused-write.md) intends. But:

- A resend of the survivor's write, `RECEIPT` and `last_outcome()` answered 3. `ONCENAMES` on that connection then got `ERR DISCARDED`.
- `changes` listed the write as 3, and its count of discarded numbers left 3 out.
- Once the new cluster had a checkpoint, `restore --log VOTER --until 3` from an older backup made a cluster that served `READAFTER 3`.

A reading found two more. A `CLAIM` that was sent again with its token got a discarded claim, which another client might hold. And a restore from the checkpoint of a restored folder took all its numbers for sure.

## Cause

Receipts, claims and records keep their old numbers. Only the recovery's opening says that these are discarded, and it follows them in the log.

## Fix

- A receipt and `ONCENAMES` give 0 for a discarded number. It names no write, `READAFTER 0` is right because every state of the new cluster has the write, and `UNCHANGED` with 0 fails. A discarded claim is renewed instead of being given out.
- `disk::Doubts` looks ahead in a log for such openings, for both `changes` and `restore`. It reads on only while a restore lies between the record's epoch and the log's newest, so as a rule it reads nothing.
- `changes` marks those writes `seq_discarded`, and counts them in the opening's line.
- A checkpoint proves no number by itself. Only its log does.

## Test

`test_a_write_that_recover_kept_is_not_answered_with_a_lost_writes_number`, `Sequencer.GivesNoNumberThatARecoveryHasDiscarded`, `RebuildTest.ARecoveryBeforeTheCheckpointStillDiscardsItsNumbers`
and the end of `RebuildTest.OnlyNumbersThatTheLogShowsAsCommittedStay`. `Commands.ATruncatedListOfNamesGivesNoDiscardedNumber` covers more names than are listed. Each was seen to fail without the fix.

## Cost

A resend that is older than the last power cut looks up the discarded spans. `changes` reads the log from before a recovery twice. Beyond [K131](K131-acknowledged-number-called-discarded.md)'s limit, the oldest receipts give 0 too.

## Tries and wrong guesses

Answering with the recovery's own number was the first idea. It would name several writes, and `UNCHANGED` with it would miss a later one of them.
Logging the writes again under new numbers would mean cutting the only copy of the log, in more than one step.

The outside check of this fix found two faults in it. `ONCENAMES` ended its scan at 100,000 names, perhaps before it had met the discarded spans, so it now scans on.
And `changes` looked ahead on a second stream, so many at once could hold all of a node's streams and wait for more. It now closes the first meanwhile, and `test_changes_needs_only_one_stream_to_look_past_a_recovery` fails without that.
