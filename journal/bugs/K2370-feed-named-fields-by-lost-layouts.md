# K2370: After a promotion, a feed named fields by layouts that were lost

Status: fixed.

## Found by

A model that tested the client libraries, and wrote none of the code.

## How it showed

A feed of records was behind while a layout was dropped and declared again with its fields swapped. A promotion lost that change, and kept the feed's cursor. A later write of a limit of 1000 and an exposure of 5 came out as an exposure of 1000 and a limit of 5.

## Cause

`ChangeNames::fetch` reads the newest layouts, at a number beyond the feed's cursor. It kept them until the feed showed a write of the layouts, and a discard is no such write.

## Fix

It remembers the number of that read. The first write at or after that number either vouches for it, by lying within `kLeastDiscardGap`, or makes the next `record()` ask again. Earlier writes are part of the lost history too, so its layouts name them rightly.

The other caches of layouts were read, and are sound. `FieldReader` and `KnownLayouts` check the entry's hash at each read. `follow` takes its layouts from the mirror, `CHANGES` looks at its own table for each reply, and `LayoutHistory` forgets at a gap in the log.

## Test

`FeedsTest.LayoutsThatWereReadAtADiscardedNumberNameNoLaterWrite`.

## Cost

One more read of the layouts' version, at most, after each discard.
