# K2020: `WAITREMOTE 0` did not wait for a write that had failed its guard

Status: fixed.

## Found by

The [check of two sites on separate machines](../two-sites-apart.md), by reading. 0.8.0 has the same line.

## How it showed

Behind a cut link, a `ONCE` write failed its guard and took the number 16. `WAITREMOTE 0` on that connection then succeeded with 9.
A promotion would have lost that outcome, its request number and the writes that the guard had seen, although the client had waited. No applied write of that connection was at risk, and the libraries always name a number.

## Cause

A `seq` of 0 stood for the highest number that the connection's applied writes were given. A failed guard's outcome has no number of its own in the reply.

## Fix

The connection also remembers the number that its last failed guard was decided at, which is the one that `CLIENT GUARDSEQ` gives. `WAITREMOTE 0` waits for the higher of the two. Reads are as before.

## Test

`SiteCommands.AConnectionsLastWriteMayBeOneThatFailedItsGuard` fails without the fix.

## Cost

None on an applied write. After a failed guard with no `ONCE`, `WAITREMOTE 0` now waits for the writes that the guard saw.
