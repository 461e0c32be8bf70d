# K36: Every plain replica holds a key that lets it act as the primary

## Found by

The project's own journal and documents.

## How it showed

A frame that names node 0 and is sealed with a plain replica's keys is accepted.

## Cause

One symmetric key seals and opens every frame.

## Fix

**This is open.** Whoever can check a symmetric tag can make one, and every replica must check the primary's broadcasts. It takes a signature on each frame, a tag for each receiver, or keys that are disclosed later, and a second kind of key for voters in the deployment and its rotation. The first two cost the primary work for each frame that is far beyond its 10 µs between frames, or in proportion to the replicas, and the last holds every frame back until its key is out.

## Test

`EnvelopeTest.APlainReplicasKeysOpenThePrimarysFramesAndSealNone` is expected to fail.

## Cost

None.

## Tries and wrong guesses

No fix was built, and none was measured.
