# K26: After three voters stop together, all five must run

Status: open.

## Found by

The project's own journal and documents.

## How it showed

Four restarted voters with sound folders serve nothing while the fifth is down.

## Cause

A restarted voter cannot tell that its disk is not an old copy.

## Fix

**No automatic fix keeps the promise that a write outlives two bad disks.** Let voters A, B and C sync a write, and D and E miss it. All stop, and A and B come back with copies of their folders from just before the write. A, B, D and E now hold exactly what they would hold had the write never been made, with all four disks sound. So any rule that lets four sound folders elect without C loses this write.

The model finds the same. Built without the rule `all_five_vote`, so that four votes do, it loses an acknowledged write with two bad disks, and `test_model.py` requires that.

So an operator says that the fifth is lost, with [`tidecast retire`](../retiring-a-voter.md). Until that voter is replaced, the operator must say so again after each power cut.

## Test

`RetiredVoters.FourServeWithoutTheFifthOnlyOnceAllAreTold` and `test_retire.py`. They replace a test that was expected to fail, in which four voters served with no order.

`RetiredVoters.TheOtherFourNeedNoOperatorAfterTheNextPowerCut` shows what is still open, and is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
