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

[Unicast parity and repairs while a few links are full](../../experiments/unicast-beside-full-links.patch) passes the marked test: the two healthy replicas refuse under 1% of reads, against 85%.
It was not taken, because the primary then sends 1.2 parity frames for each new one to each lossy replica. That is 13 times the log for ten of them, and over 60 times for the brief's cluster. Nothing tells the primary what its own link carries, and overrunning that would stop every replica to spare two.
The simulated primary's link has no limit in that scenario, so this is from the sum and not from a run.

A second multicast group for parity and repairs would cost the primary nothing. But the frames are not IP, so a switch floods them to every port unless it is configured for that group. It was not built.
