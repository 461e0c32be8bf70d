# K13: `export --prefix` could keep a write that a power cut took back

Status: limit.

## Found by

The project's own documents.

## How it showed

The export showed committed writes before they were synced, as a read does. A file outlasts the power cut that discards them.

## Cause

`backup` and `export` wait by sending `LASTONCE`, which needs the write role. `export --prefix` needs only the read role, so it did not wait.

## Fix

It reads the end of the primary's log from `INFO`, waits until `acknowledged_bytes` reaches that in the same epoch, and then checks with `READAFTER`
that its number was not discarded. That readers can see such a write is within the project's goals, and stays.

## Test

`test_an_export_of_a_prefix_waits_until_its_writes_are_acknowledged`.

## Cost

The command needs a primary, and takes up to one sync longer.

## Tries and wrong guesses

The first test asked for no unacknowledged bytes afterwards, and failed on a record that the primary had logged later.

The rest can be closed only by showing no write before three voters have synced it, since a power cut takes whatever is only in memory. That was built, by committing at the acknowledgement, and the bug's test then no longer showed it.
But a replica showed a write 22 ms after it was sent, with syncs of 20 ms, in place of 1 ms. Through all that time it serves the old value, though the primary has decided the write, which is the stale risk check that Tidecast exists to prevent.
Eight runs of the full-size scenarios also missed their limits, among them those for a lost burst and for reads under overload. The project's goals allow the loss of an unacknowledged write, so the change was undone.
