# K165: A cluster did not recover from flipped bits

## Found by

The simulator, on 20,000 fresh seeds, of which six failed.

## How it showed

In seeds 770009085 and 770016022 no client is answered long after the last fault, and a voter is left `damaged`. In 770009352 and 770010440 a node cannot load a snapshot that the simulator takes for sound. None has been staged on the real system.

## Cause

It is not traced, and there may be more than one cause. All four runs flip bits, which the simulator does more widely since [K7](K7-checkpoint-of-a-damaged-table.md).

## Fix

It is open.

## Test

`test_simulator.py` runs the seeds, and is expected to fail.

## Cost

None yet.

## Tries and wrong guesses

None yet.
