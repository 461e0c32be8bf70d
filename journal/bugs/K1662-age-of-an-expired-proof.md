# K1662: a served read showed the age of a proof that had expired

Status: fixed.

## Found by

A tester, which is a model, by recording six readers while the primary was frozen, killed and cut off.

## How it showed

Four of 855,000 served readings had an age beyond 25 ms, and the oldest had 35.7 ms. None was stale. Whoever monitors the age would have taken them for a broken promise.

## Cause

A reader takes the age before it looks at the table, so that the values are no older than it says. If the proof had expired, and the next arrived before the reader checked the deadline, the read was served with the old age.
A unit test shows that race within milliseconds. That it caused those four is inferred: all were of a reader that spun on a busy core.

## Fix

A try whose age is beyond 25 ms first checks the deadline, and then takes the age again. If the deadline has passed, the try is refused, and the next one has the new proof. A refusal for want of a confirmation now shows its age too.

## Test

`ReaderTest.AReadThatANewProofLetsThroughDoesNotShowTheAgeOfOneThatHadExpired` and `AgesTest.AdmitsNoTryOnAProofThatHasExpired`, which both failed before.

## Cost

A local read makes the same one comparison, with another limit. A remote read that asks for its age makes one more.

## Tries and wrong guesses

Taking the age after the read could name a proof that is newer than the values.
