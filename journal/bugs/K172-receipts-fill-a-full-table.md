# K172: Receipts can use up the room that a full table keeps for them

## Found by

A reading of the manual against its promises.

## How it showed

The promise says that a full table takes overwrites. With a capacity of 8 MiB, eight names that each made 8,000 numbered overwrites got `FULL`. From 128 MiB it takes more than 32 such names.

## Cause

Each name keeps the outcomes of its last 8,192 requests, which take about 112 KiB of the table. Values stop 8 MiB short of the capacity at most, and receipts are never evicted.

## Fix

It is open, and no complete fix exists. Three promises cannot all hold in a table of fixed size: any number of names may write, each may ask again for its last 8,192 outcomes, and an overwrite always fits. `FULL` gives up the only one whose loss gives no wrong answer.

## Test

`test_a_full_table_takes_numbered_overwrites_from_every_name_in_use` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Charging each name for its whole window when it first writes would spare the names in use. It was not built: a full table would then take 73 names in place of 3,000, and a stored table with many small names might no longer fit.
