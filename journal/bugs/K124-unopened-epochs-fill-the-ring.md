# K124: epochs that never opened filled the log ring

Status: fixed.

## Found by

Reading the code, for the fix of K45.

## How it showed

In the simulator, with a ring of 16 KiB: after about 110 elections by all five whose epochs did not open, no voter stood again. With the default buffer it took over 200,000 in a row, which is six hours at the fastest rate seen.

## Cause

Each such epoch leaves an opening record of 144 bytes that cannot be applied, and a log may reach only one ring beyond what is applied. Elections followed each other as fast as they failed.

## Fix

A voter stands only once its log has stood still for a time that doubles with each thirty-second of the room that such records take, in the smallest ring of any voter. The first 64 are free.
The last would wait for years, so no fault fills the ring, and the cluster starts by itself when the fault ends.

## Test

`UnopenedEpochs.ComeEverMoreSlowlyAndLeaveRoomForTheOneThatOpens` fails without the fix. `OpeningPace.NoFaultLastsLongEnoughToFillARing` checks a hundred years of failures for three sizes of ring.
`UnopenedEpochs.AreWarnedOfBeforeTheyFillTheRing` keeps the ring of 16 KiB and the time limit that first showed the bug. `UnopenedEpochs.ARingThatIsFullOfThemIsWarnedOfAndALargerOneHelps` checks the warning and its advice on a ring that is full.

## Cost

After such a fault, the cluster may stay down for a nine-thousandth of the time that it lasted: 9 s after a day. With the least `retransmit_buffer` it is a thousandth, and more if uncommitted writes crowd the ring.
It only delays steps, so the model is unchanged.

## Tries and wrong guesses

A winner cannot replace the openings at its log's end, since any of them may have been acknowledged, and a crash between cutting them off and writing the new one would lower its last epoch.
Applying them before they commit would make `applied` mean less than the rest of the protocol counts on. Neither was built.
