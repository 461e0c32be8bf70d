# K2109: `Unavailable` hid that a promotion had lost a write

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

After a promotion, `layouts()` raised `Unavailable`, and the next read went back with no refusal. A feed with records that had fetched a lost write raised `Unavailable` for ever.

## Cause

`layouts()` is a read, so it used up the one refusal for a discarded number, but it turned every refusal into `Unavailable`. `ChangeNames::fetch` repeated a refusal that is final.

## Fix

`layouts()` throws `Discarded` for that refusal. `fetch` throws `FeedBroken`, as `discarded`, or as `gone` if the number is too old to judge. All four languages share both.

## Test

`Feeds.LayoutsPassNoDiscardOffAsAnOutage` and `FeedsTest.AWriteThatIsLostBeforeItsLayoutsAreReadEndsTheFeed` fail without the fix.

## Cost

None.

## Other ways

Reading the layouts apart from the client's numbers would leave the refusal for the next read, but the layouts themselves could then go back in silence.
