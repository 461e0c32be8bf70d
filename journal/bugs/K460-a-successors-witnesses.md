# K460: a replacement took its successor's witnesses for its own

Status: fixed.

## Found by

Reading the fix of [K391](K391-abandoned-replacement-shares-a-tenure.md), to see whether synced witnesses would close its last window.

## How it showed

A replacement froze just as it took its tenure. The next one took the same tenure, and joined. When the first woke, it heard beacons repeat that number, and saved it too.
Neither folder then replaced the other, so either could pass for the present one after a power cut.

## Cause

A beacon repeated a number, and did not say whose it was. Nor did anything make a newcomer hear a witness of the tenure before: its primary need not have been one.

## Fix

A beacon carries the roster at the end of its voter's log, and a newcomer counts only beacons that name its own incarnation. It takes its tenure after three of those, which include a witness of the last one.
It gives the tenure up if it loses its seat before two have repeated it.

## Test

`ReplacedVoters.OneThatWasCutOffDoesNotTakeItsSuccessorsWitnessesForItsOwn` fails without the fix. No test stages a primary that misses the witnesses' beacons.

## Cost

A voter that started empty joins up to one more beacon later, and must hear three other voters once. Three were needed to give it the seat a moment before. Beacons are padded, so only their rare copies grow, by 80 bytes.

## Tries and wrong guesses

Synced witnesses alone were expected to be enough.

The position of the joining record would make a tenure that no two folders share. It was dropped on paper: it needs 8 bytes where a frame's header has 4, and still needs the witnesses.
