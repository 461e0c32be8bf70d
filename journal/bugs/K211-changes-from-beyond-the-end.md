# K211: `changes --from` passed a number that the cluster had not reached

Status: fixed.

## Found by

A lead of the outside check of 0.6.0, on the operator's tools, which was staged later.

## How it showed

With a mistyped `--from`, or one of another cluster, `changes` printed nothing and exited with 0, as if no write had followed. With `--log` it failed, as the guide says.

## Cause

Nothing compared `--from` with the end of the primary's log.

## Fix

Once the primary has shown that it knows every acknowledged write, a start beyond the next write is an error. With `--follow` the command still waits for that write.
With `--backup` the log is read from the backup's end, so that first fix missed it. There the command compares `--from` with where its reading ended.

## Test

`test_changes_shows_each_write_with_its_client` expected the empty answer. It now expects the error, and fails without the fix. So does the case with a backup in `test_changes_shows_whole_values_of_one_prefix_from_any_source`.

## Cost

One more `INFO` for each run.

## Tries and wrong guesses

None.
