# K454: Heavy loss at many replicas fills the narrow links of a few healthy ones

Status: open.

## Found by

Running the scenario of [K235](K235-copies-flood-healthy-replicas.md) with more loss, to check [parity frames](../parity-frames.md#the-earlier-outages).

## How it showed

Two replicas lost nothing, and writes used half of their links. While ten others lost 30% of their frames, the two refused 87% of reads without parity, and 92% with it. At 20% they refused none.

## Cause

Such loss draws about one broadcast repair or parity frame for each new frame, and two full links are too few to set a pace.

## Fix

None yet. Letting so few links limit the repairs would let them starve many replicas.

## Test

`NarrowLinks.NorDoesHeavyLossAtOthersFillAHealthyLink` is expected to fail.

## Cost

Those replicas refuse reads. They give no wrong answer.

## Tries and wrong guesses

None.
