# K936: a strict pair with a slow heartbeat refused many reads

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K854](K854-long-staleness-outlasts-a-promotion.md).

## How it showed

With a heartbeat of 300 ms, a healthy strict site refused a quarter to a half of its reads.

## Cause

Its proofs last 375 ms, and the pairing did not compare that with the heartbeat.

## Fix

A strict pairing is refused if either primary's heartbeat is over 100 ms. A pair that exists already, or whose heartbeat is raised later, is not checked, and refuses reads in the same way.

## Test

`test_a_slow_heartbeat_at_either_site_allows_no_strict_pairing`.

## Cost

None.

## Tries and wrong guesses

None.
