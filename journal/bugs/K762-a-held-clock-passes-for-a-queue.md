# K762: a held clock passed for a queue, and slowed the writers

Status: fixed.

## Found by

The [release checks of 0.7.0](../release-checks-0.7.0-simulator.md): `tidecast sim --crashes --seed 771203698`.

## How it showed

The primary's clock was held for 3 ms, and the replicas later lost some frames. The pace fell to its floor of 250 kB/s, and was only 1.3 MB/s after another 0.7 s. The run failed with `progress: a client gets no answer`. No answer was wrong.

## Cause

A follower takes a frame to be due when it would have arrived, had it been as quick as the quickest so far. After the hold, every stamp was 3 ms behind, so every frame seemed to have waited for 3 ms.
Only the allowance for drift wore that away, which takes 2,000 times as long as the hold. Meanwhile loss made the links seem full, and the primary held the writers to a quarter of the reported capacity, to drain a queue that did not exist.
Release 0.6.0 has the same rule.

## Fix

The answer to a probe shows that the primary took a stamp after a known local time. No frame is due before it was sent, so `Path::on_answer` moves the due time up to that bound.

## Test

`FullSize.APastHoldOfThePrimarysClockTakesNothingFromAnOverload` fails without the fix, where writers get under half of their usual rate in an overload. `Wait.AProbeTellsAHeldClockFromAQueue` holds the rule, and the seed passes.

## Cost

A few instructions for each answered probe. Of the simulator's seeds 1 to 1,000, only 40 changed their fingerprints, and each of those has a clock fault.

## Tries and wrong guesses

Starting afresh whenever a follower notices a clock fault would not have helped, since no follower noticed this seed's hold.

The first test lost a burst after the hold, and failed with the fix too. Its writer had been idle during the hold, and was paced for making up that time.
