# K20: one local read differed from a test's replay

Status: fixed.

## Found by

The project's own [journal](../flaky-tests.md#one-read-that-differed-from-the-replay).

## How it showed

Once, a local read of 14 keys had one value that the replay did not expect. The message held neither value.

## Cause

Most likely the test. Its replay could lose a key's first version to a race of its own.

That replay, unchanged, was run with no Tidecast at all: seven threads checked reads of 14 keys from a Python dictionary, amid unclosed sockets for the collector to find. In 6 of 782 runs of 60 writes it failed just as it had once: with one wrong key, which had been written once, between writes 10 and 59.
With the plain `dict` that it has now, 0 of 1,014 runs failed. This shows that the test could give that failure by itself. Nothing can show that it did that day, since the message held no value.

## Fix

The replay uses a plain `dict`. No change was made to the product.

## Test

`test_local_reads_agree_with_the_replay_during_a_clusters_first_writes` repeats the setting. It has always passed, and is no longer excused, so a recurrence fails CI and names the value.

## Cost

None.

## Tries and wrong guesses

[K55](K55-key-from-the-last-result.md) does not explain it. That needs a key which lies in the reader's last result, and
`test_reader` copies each read's keys from its input into new strings.
