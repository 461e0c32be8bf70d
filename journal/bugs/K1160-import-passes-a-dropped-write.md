# K1160: an import went on past a write that was left out

Status: fixed.

## Found by

A model that read the code.

## How it showed

A primary with forged memory turned one row of an import into a misfit. The cluster left that batch out, and applied those behind it. The import failed, but running it again finished it without those 128 rows.

## Cause

Each write of an import moves the marker, and up to 256 are under way. That is exact only if no write can fail while a later one is applied, and a misfit can.

## Fix

The write that says `done` is sent only once all others are answered. A run that would resume first reads the earlier run's last 257 receipts. If an applied write follows a `dropped` one, it refuses, and asks for `--restart`.

## Test

`test_no_import_is_done_without_a_write_that_was_left_out`, with the misfit near the end and in the middle.

## Cost

One more round trip at the end of an import, and two when it resumes. After such damage the import must start again.

## Tries and wrong guesses

A guard on the whole previous marker was considered. It stops only the writes that the next primary decides, since the damaged one has already passed the guards of those that it logged. Sending the rows again from memory would not help a run that is killed first.
