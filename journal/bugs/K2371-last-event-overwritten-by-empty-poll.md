# K2371: In C++, a feed's last event turned to garbage when `next()` gave nothing

Status: fixed.

## Found by

A model that tested the client libraries, and wrote none of the code.

## How it showed

The header says that an event's views last until the feed's next write. A program drained a feed and then used the last event. Its key held bytes of an `INFO` reply, and its price of 18950 read 8247607187421084263.

## Cause

The views pointed into the connection's buffer, which every reply overwrites. A write that the program never hears of, to the layouts or the import's marker, did more harm. It replaced the list of changes, freed the layouts under a `Record`, and could move the mirror's entry that `after` pointed to.

## Fix

The code keeps the header's promise, since programs rely on it.

- `WriteStream` copies each reply, and keeps the one that holds the last event given.
- A hidden write touches neither the last event nor its layouts. `ChangeNames` applies it with the next write that is shown.
- `follow` copies the values after a write, unless the next write has already come and will be shown.

## Test

`FeedsTest.TheLastWriteAndItsRecordsOutlastPollsThatGiveNothing`.

## Cost

One copy of each reply, and memory for two replies, of about 512 KiB each at most, with their lists of changes.
