# K1173: a command exited with 0 although its answer was not written

Status: fixed.

## Found by

A tester, which was a model, by checking each promise about the tools.

## How it showed

With standard output on a full disk, `status`, `inspect` and `import --check` printed nothing, and exited with 0. And a voter that was started with standard error closed wrote its log into one of its own files.

## Cause

Nothing tested the last flush of standard output. A closed stream's number went to the next file that was opened.

## Fix

Commands that only answer a question print through `answer`, which fails if the flush does. Every command first opens `/dev/null` on each closed stream, in the direction that keeps reading the input and writing the output an error.

## Test

`test_standard_streams.py`.

## Cost

None.

## Tries and wrong guesses

One test at the end of every command would be simpler. But a finished import or promotion would then exit with 1, and be run again.
