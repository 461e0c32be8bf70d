# K172: Receipts can use up the room that a full table keeps for them

Status: open.

## Found by

A reading of the manual against its promises.

## How it showed

The promise says that a full table takes overwrites. With a capacity of 8 MiB, eight names that each made 8,000 numbered overwrites got `FULL`. From 128 MiB it takes more than 32 such names.

## Cause

Each name keeps the outcomes of its last 8,192 requests, which take about 112 KiB of the table. Values stop 8 MiB short of the capacity at most, and receipts are never evicted.

## Fix

It is fixed in part. Every table has a margin beyond its capacity, of 5 MiB and a 256th, which a load has not needed since [K46](K46-checkpoint-does-not-fit.md). The records of names in use may now grow into it. So 32 more such names fit from a capacity of 4 MiB, and one more for each 38 MiB: about 400 in all in a table of 13 GB, where it was about 70. `restore` takes a book that is that full.

No complete fix exists for more names than that. A table may hold a name for each 1.3 KiB, each name may ask again for its last 8,192 outcomes, and an outcome takes 12 bytes that nothing can derive. So the names of a full table can come to need 80 times its size, whatever room is kept. One of three promises must then give way: that such names are admitted, that they get their outcomes, or that an overwrite fits. `FULL` gives up the only one whose loss gives no wrong answer and turns no working program away.

## Test

`Room.EvenASmallTableTakesOverwritesFrom32NamesInUse` goes on to 64 names, which is expected to fail. `test_a_full_table_takes_numbered_overwrites_past_its_capacity_and_loads_again` failed before.
`test_names_that_have_used_all_the_room_cost_no_client_its_outcomes` fails with `SEEN`, and its last step is expected to fail without it.

## Cost

`memory_used` can pass `memory_capacity` by that margin.

## Tries and wrong guesses

Charging each name for its whole window when it first writes would spare the names in use. A full table would then take about 70 names in place of 3,000, and a stored table with many small names might no longer fit.

### `SEEN`, built and taken back

With [this patch](../../experiments/seen-outcomes.patch), a write could say that its client had all its earlier outcomes, and a record with no room then dropped them. The libraries said so whenever nothing was unanswered, so a kill switch always fitted.

That gave up the second promise, and users of the libraries could tell. A holder that was replaced with a write unanswered got `unknown` once its successor had written, and `RECEIPT` lost outcomes that a library had received but its program had not yet recorded.
Leaving the word to programs would not have helped the [replaced holder](K1171-seen-drops-a-replaced-holders-outcomes.md), which never said it. An outcome that is lost cannot be asked for again, while `FULL` applies nothing and ends with a `FORGET`. So `SEEN` was removed before any release had it.
