# K872: readers, feeds, archivers and waiting clients never learned new voters

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

After the voters had moved to new addresses one by one, those consumers stopped for good.

## Cause

Learning ended at five voters. Waits and the archiver's threads learned into copies.

## Fix

Copies share one `Roster`. Each open connection carries an `INFO` every 2 s, and on the primary a `NODES` too. Writers had the same gap, and do the same.

## Test

`test_all_voters_get_new_addresses`.

## Cost

Those commands, on each connection in use. A read takes one more lock, and a reading client asks the primary for the voters once a minute.

## Tries and wrong guesses

None.
