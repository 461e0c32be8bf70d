# K2146: `restore --log` and `export` crawled over small patches of large values

Status: fixed.

## Found by

A model that tested 0.9.0 with large values.

## How it showed

A backup of 300 MB restored in a second. With 150,000 patches of 8 bytes on top, it took 40 s, where 0.8.0 took 0.8 s.

## Cause

The [spilling table](../spilling-tools.md) read a whole value for each patch, and later wrote it out again.

## Fix

A patch of a spilled value of 2 KiB or more is only noted, if it fits. The table's own code makes those patches when the value is next needed, when the notes pass 64 MiB, or at the end. `changes --backup` brings in only the keys that it shows.

## Test

`SpillingTableTest.APatchOfALargeValueBringsNothingIn` counts the values that are brought in, and so needs no clock. `OwedPatchesKeepTheirPlaceAmongOtherChanges` compares with a node's table.

## Cost

Up to 64 MiB more memory. On four cores of a busy machine, with the temporary file in memory:

| Book and log | Backup alone | With the log | Memory |
|---|---|---|---|
| 300 MB, 150,000 patches (temporary file on disk) | 1.1 s | 1.8 s | |
| 2.9 GB, 1.5 million patches | 7.4 s | 17.1 and 19.3 s | 182 MiB |

On the larger, `export --prefix` took 13.8 s, and `changes --key` 6.7 s. `bulk_benchmark FOLDER 14500 200000 1500000` makes its files, and both restores had its hash.
Three million small keys with a million writes took 4.5, 4.5 and 4.4 s to restore, against 5.6, 4.5 and 4.8 s in 0.9.0.

## Tries and wrong guesses

Patching the file in place would make the time independent of the book's size. As it is, each two million patches or so cost one pass over the values that they touch. It was dropped on paper, since it needs a second copy of the code that keeps an entry's check and the state hash.
A larger budget would only have moved the cliff.
