# K936: a strict pair with a slow heartbeat refused many reads

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K854](K854-long-staleness-outlasts-a-promotion.md).

## How it showed

With a heartbeat of 300 ms, a healthy strict site refused a quarter to a half of its reads.

## Cause

Its proofs last 375 ms, and the pairing did not compare that with the heartbeat.

## Fix

A primary sends a heartbeat at least every 50 ms, whatever `timers.heartbeat` says. The pairing no longer looks at that setting.

## Test

`test_a_strict_site_whose_heartbeat_is_raised_renews_its_proofs_in_time`.

## Cost

Up to 20 frames a second on an idle cluster that has a longer heartbeat.

## Tries and wrong guesses

The first fix refused a strict pairing with a heartbeat over 100 ms. It missed a pair that existed already, and a heartbeat that was raised later.
