# K2110: A reader with servers went back after a power cut, without the promised refusal

Status: fixed.

## Found by

A model that staged earlier readers' suspicions on 0.9.0, and wrote none of the code.

## How it showed

The reader saw a kill switch that was not yet synced. After all voters had stopped and started, it saw the switch off, and had refused nothing.

## Cause

Only a read that went to another node carried the reader's highest number. Its own node's answer was just compared with that, and numbers rise across a power cut.

## Fix

The highest number cannot now be moved further than it vouches for, which is 2^25, until a node has said whether the lower number was discarded. That rule is in the one function that raises it, so it also holds for a session that was paused between its read and its return.
Once a call has found a loss, all the rest of it is refused. Otherwise the hidden query of a batch of fields could take the one refusal.

## Test

`FallbackTest.ItsOwnNodeRefusesOneCallOfAnySessionForADiscardedNumber` fails without the fix.

## Cost

A read of one field took 197 to 203 ns both before and after, in three runs of each on shared cores. A reader that has been idle for 2^25 writes makes one more local read.
