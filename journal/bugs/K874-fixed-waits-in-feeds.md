# K874: fixed waits broke feeds, mirrors and the copier at a distance or on slow disks

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

Beyond a round trip of 250 ms they kept reconnecting. With syncs of 150 ms they could not start, and with 400 ms a mirror never served, and gave no reason. After a site went silent, mirrors took 27 s to find the other.

## Cause

One constant stood for distance, death and lag, with one back-off for all nodes. Each new node chose a later `NOW`, and leaving one dropped the proofs of freshness.

## Fix

`Pace` adds the measured round trip, and outwaits syncs. `Rota` backs off for each node. A start that is not yet acknowledged is kept with `NEXT`, so the node did not have to change. Proofs outlast their node, and `trouble()` reports a lasting lag.

## Test

`pace_test.cpp`, `rota_test.cpp`, `test_a_far_copier_keeps_its_connection` and `test_mirrors_start_and_serve_on_slow_disks_or_say_why_not`.

## Cost

A node that serves reads but gives no writes is left after 4 s, where it was 250 ms.

## Tries and wrong guesses

None.
