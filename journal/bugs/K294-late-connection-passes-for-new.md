# K294: a late copy on a late connection is applied again

Status: fixed.

## Found by

Designing the fix of [K9](K9-once-after-forget.md).

## How it showed

A bare request 1 was applied, and its name forgotten. A copy then came on a connection that the node accepted only afterwards, as from a slow proxy, and was applied again.

## Cause

A node dates a connection from when it accepts it.

## Fix

Every `ONCE` needs a claim, and a claim is never held twice. So a late copy gets `FENCED`, whenever and however it arrives. The dating of connections that [K9](K9-once-after-forget.md) added is deleted, with its `NOTPRIMARY`.
The rule is where commands are parsed. Below that, a name that no claim holds is still a state of a record, since earlier releases stored such ones. A claim takes them over with their numbers and receipts.

## Test

`test_a_copy_whose_connection_is_late_too_is_not_applied` and `test_a_write_with_no_claim_is_refused_with_the_remedy`. The simulator's `--forgets` client now claims, forgets and sends copies under old claims.

## Cost

A program that used a bare `ONCE` must send one `CLAIM` first, and each of its writes is about 25 bytes longer. The libraries did so already.
The benchmark did not, so parsing its `trading` write now takes 3,712 instructions in a batch, where the budget was 3,627.

## Tries and wrong guesses

Dating a connection from when the listener's queue was last empty was weighed. It would cover a wait in that queue but no proxy, and would refuse `redis-cli` straight after a `FORGET`.

The first verdict was that no fix is possible. That held only for the bare form, which was kept for the sake of a shorter example.
