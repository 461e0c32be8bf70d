# K166: the simulator took a late winner of an old epoch for a lost write

Status: fixed.

## Found by

The simulator, on 20,000 fresh seeds: 770009812.

## How it showed

Node 2 gathers the votes of epoch 2, and is held together with its clock. Node 0 wins epoch 3, opens it, and so answers its own writes of epoch 1. Node 2 wakes, counts its old votes, and takes itself for the primary of epoch 2, without those writes. The simulator reported that an acknowledged write may be lost.

## Cause

The check was wrong, and no write is lost. Three voters have synced the opening of epoch 3, so they have promised that epoch, and epoch 2 can never open.

The oracle knew that rule: a write that a later epoch acknowledges binds the primaries after that epoch. But it looked for an opening that some table had *applied*. Node 0 answers as soon as its opening is acknowledged, and had more writes to apply before it than one turn takes. So the oracle found no such epoch, and bound every primary after epoch 1.

## Fix

The oracle looks for the first later opening that holds the write and is synced on three disks. An opening is applied only after that, so the epoch that it finds is never a later one than before. If there is none, the write still binds all primaries after its own epoch.
A late winner that commits anything is still reported, as replacing an acknowledged write.

## Test

`Deposed.ALateWinnerThatLacksTheAnsweredWritesCommitsNothing` stages the run with any seed, gave the same alarm before the change, and now runs on until all nodes hold the writes. So does the seed.
`Answered` in `testing/sim/oracle_test.cpp` shows each alarm that remains. The three that do not concern the late winner pass with the old check too.

## Cost

None.

## Tries and wrong guesses

None.
