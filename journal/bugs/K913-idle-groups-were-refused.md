# K913: idle groups were refused for another group's growth

Status: fixed.

## Found by

A tester (a model) of the table in 0.7.0.

## How it showed

200 accounts grew until `find.memory` ran out. Then 4,139 of 5,000 accounts that nobody had written to got `no_room`.

## Cause

A loss was recorded for a whole tree, and many groups share each. A lost tree also kept its blocks for good.

## Fix

A loss is [recorded for its group](../../docs/design/groups.md#running-out-of-room), by a bit in the root and a tombstone. Removing a lost group's keys frees their room.
So a writer who chooses groups that share another's tree no longer takes that one's keys away.

## Test

`FullGroups.StillServeThoseThatNeededNoMoreRoom` had 5,000 of 5,000 refused without the fix. `GiveBackTheRoomOfALostGroupsKeysAsTheyAreRemoved` and `AreRefusedToAFindThatWasUnderWay` failed too.

## Cost

One more byte for each group and each leaf. A group with no keys is refused if it shares a bit with a lost group, since no fixed room can name every new group that did not fit.

## Tries and wrong guesses

A tombstone for every lost group was considered. New accounts would have used up the spare blocks, and then lost whole trees as before.
