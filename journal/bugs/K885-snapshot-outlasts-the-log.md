# K885: a mirror whose snapshot outlasted the log never started

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

A snapshot of 40 MB took 15 s, while writes to other prefixes turned the log over. After four such exports the call raised `Unavailable`.

## Cause

The feed was opened only once the snapshot had arrived, and the log no longer reached back to its number.

## Fix

After one snapshot has come in vain, the mirror follows the feed while the snapshot travels, and keeps its writes in a `Backlog`. It applies those that follow the snapshot, and goes on from there. If numbers were discarded meanwhile, it uses the snapshot alone, as before.

## Test

`FeedsTest.AMirrorStartsThoughEverySnapshotOutlastsTheLog` fails without the fix.

## Cost

Such a mirror takes two snapshots, and up to 256 MiB more during the second. It still cannot start if more than that changes meanwhile.

## Tries and wrong guesses

A backlog from the first try on would cost every busy mirror that memory, though nearly all logs last long enough.
