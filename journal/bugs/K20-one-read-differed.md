# K20: one local read differed from a test's replay

## Found by

The project's own [journal](../flaky-tests.md#one-read-that-differed-from-the-replay).

## How it showed

Once, a local read of 14 keys had one value that the replay did not expect. The message held neither value.

## Cause

Unknown. The replay of that time could lose a version to a race of its own, which gives this symptom.

## Fix

None, since it has not been seen again.

## Test

`test_local_reads_agree_with_the_replay_during_a_clusters_first_writes` repeats the setting. It is marked as failing at times, and
has always passed.

## Cost

None.

## Tries and wrong guesses

[K55](K55-key-from-the-last-result.md) does not explain it. That needs a key which lies in the reader's last result, and
`test_reader` copies each read's keys from its input into new strings.
