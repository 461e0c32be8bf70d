# K124: epochs that never open fill the log ring (open)

## Found by

Reading the code, for the fix of K45.

## How it showed

In the simulator, with a ring of 16 KiB: after about 110 elections by all five whose epochs did not open, no voter stood again. With the default buffer it takes over 200,000 in a row, which is six hours at the fastest rate seen.

## Cause

Each such epoch leaves an opening record of 144 bytes that cannot be applied, and a log may reach only one ring beyond what is applied.

## Fix

None yet. `status` now names the cause, and a restart with a larger `retransmit_buffer` ends the outage with nothing lost.

## Test

`UnopenedEpochs.MayFillTheRing`, which is expected to fail, and also checks the warning and the remedy.

## Cost

None.

## Tries and wrong guesses

None was built. A winner cannot simply replace the openings at its log's end, since any of them may have been acknowledged. Only the primary of an epoch knows that it was not, and that primary may be gone.
