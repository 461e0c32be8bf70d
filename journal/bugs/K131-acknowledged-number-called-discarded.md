# K131: an acknowledged number is called discarded

Status: fixed.

## Found by

The outside check of the fixes to the protocol.

## How it showed

A cluster had had one power cut. After the next, one voter kept failing, and 1,060 elections by all five opened nothing. Once the cluster was back, the last write from before the cut was there, but `READAFTER` and `UNCHANGED` refused its number as discarded.

## Cause

Each opening by all five added a span of discarded numbers, even if its epoch never opened. The table keeps 1,024 spans, and then joins the oldest two, with all the numbers between them. Here those were the newest that any client held. In 0.5.1, K45 stopped such a run first.

## Fix

Openings with no write between them share one span, called a run. They are all of one length, so a run can leave out each opening's own number, and nothing is lost. Such an opening now uses 2^26 + 2 numbers, one more than before, and only that length forms runs. So an older log replays to the hashes that it recorded.

For spans that have writes between them, the limit is now 16,384, which is all that a value holds, or a power cut a day for 44 years. It rises with the first opening by all five in version 4, so older logs keep their hashes.

**No fix removes the limit.** Each power cut ends the kept numbers at an arbitrary point, so telling kept from discarded numbers takes more bits with each cut, and a table has a fixed size, of which a full one has none to spare.
Beyond any limit, some old numbers must be either refused though kept, or served though lost. Refusing is the safe one.

The refusal no longer calls them discarded. From 1,024 spans on, where an earlier release may have joined some, a number in the oldest span is `too_old`, for reads, guards, waits and mirrors. That claims nothing about its write. A library forgets such a number of its own, as it does a discarded one.

## Test

`UnopenedEpochs.DoNotDiscardTheWritesBeforeThem`, `Table.EpochsWithoutWritesDiscardOnlyTheirOwnSpans` and `Table.TheOpeningsOfOlderLogsKeepASpanEach`. The first counts the spans, the second goes to twice the limit, and both were seen to fail without runs. `Table.NoKeptWriteIsCalledDiscardedAfterAnyNumberOfPowerCuts` was the marked test. It asked that the number be served, which the proof rules out, and now asks that it be refused as `too_old`. `Sequencer.AGuardDoesNotCallANumberDiscardedThatIsTooOldToTell` covers guards, and a test in each of C++ and Python the libraries.

## Cost

One more number for each election by all five, and a mark in the stored spans, in version 4. Only a read that passes a number from before the last discard looks at the spans.
From 1,024 spans on, the oldest span's truly discarded numbers are `too_old` too. A client whose last write is that old when its site moves stops, as if the write were lost.

## Tries and wrong guesses

The first idea was to join neighbouring spans outright. But the opening's own number lies between them, and a reader of an idle cluster may hold it. Choosing another pair to join at the limit would have changed the hashes of older logs.
