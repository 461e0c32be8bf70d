# K8: a write that was given up was applied later

Status: fixed.

## Found by

The project's own documents, and then the outside check of 0.5.1, on the known bugs.

## How it showed

Writes n and n + 1 waited on a connection that the library had given up. Sent again, n got `FULL`. A new write took n and was
acknowledged. The old n + 1 then arrived, and was applied over it.

## Cause

The libraries used the numbers again under the same claim.

## Fix

When a number that a lost connection carries is refused, the library renews its claim before it gives out another, and
`Window::resume` asserts that. A renewal is a `CLAIM` that names the holder's own claim and token. It keeps the record's
predecessor, so the last holder still learns its outcomes.

## Test

`Client.DoubtsWritesThatALostConnectionMayDeliver…`, `Claim.ARenewalFences…`, and
`test_a_write_that_was_given_up_is_not_applied_over_a_later_one`. Three older tests expected later writes to stay in doubt under
the old claim, and now expect the renewal.

## Cost

One more write after each `unknown`.

## Tries and wrong guesses

None.
