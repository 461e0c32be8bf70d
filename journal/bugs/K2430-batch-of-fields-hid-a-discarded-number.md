# K2430: A batch of fields could hide that a client's number was discarded

Status: fixed.

## Found by

A model that read the code. It was staged with a real client and a scripted node, and not on a real cluster.

## How it showed

If a power cut fell in the middle of a client's `read_fields_batch`, the first queries were served and the rest refused as `discarded`. The call then returned no such refusal, so the program never learnt that something which it had seen was lost.

## Cause

A client refuses only once for a number that it carries. `FieldReader::read_exactly` tried again when the batch's hidden ends disagreed or the layouts had changed, and kept only the last try.

## Fix

A query keeps a refusal as `discarded` or `too_old` through later tries. If a hidden end gets one, every query does.

## Test

`RemoteBatch.ABatchOfFieldsTellsOfACutInItsMiddle` fails without the fix. `NoSecondTryHidesThatANumberWasDiscarded` in `field_reader_test.cpp` cuts a batch at every place. `AQueryWithADiscardedNumberCostsTheOthersNothing` holds the refusal to its own query.

## Cost

A few instructions for each call that reads by name.
