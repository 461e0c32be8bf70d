# K13: `export --prefix` could keep a write that a power cut took back

## Found by

The project's own documents.

## How it showed

The export showed committed writes before they were synced, as a read does. A file outlasts the power cut that discards them.

## Cause

`backup` and `export` wait by sending `LASTONCE`, which needs the write role. `export --prefix` needs only the read role, so it did not wait.

## Fix

It reads the end of the primary's log from `INFO`, waits until `acknowledged_bytes` reaches that in the same epoch, and then checks with `READAFTER`
that its number was not discarded. That readers can see such a write is as the brief allows, and stays.

## Test

`test_an_export_of_a_prefix_waits_until_its_writes_are_acknowledged`.

## Cost

The command needs a primary, and takes up to one sync longer.

## Tries and wrong guesses

The first test asked for no unacknowledged bytes afterwards, and failed on a record that the primary had logged later.
