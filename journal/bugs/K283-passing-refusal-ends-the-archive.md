# K283: a passing refusal made the archiver give up a write that voters had

Status: fixed.

## Found by

Reading, in the outside stress test of 0.6.0.

## How it showed

Every voter had loaded a snapshot, retained the archive's next write, and was running its 16 streams. The archiver exited with "the log no longer reaches back".

## Cause

`Tail::read_retained` asked each voter once for a write, and took any refusal for a lack of it, even `ERR busy`.

## Fix

Only an answer that the log starts later, or ends there, counts as a lack. After any other, `archive` and `changes` ask again. The archiver gives up on up to two such voters only after `--gap-after`.

## Test

`test_a_passing_refusal_of_a_retained_log_makes_no_gap`, which was seen to fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
