# K24: A voter that loses its files and then its table blocks writes

## Found by

The project's own [journal](../slow-standby-disk.md).

## How it showed

With two voters down, a third lost its folder and then its table. The three took no write, and when all five ran it exited.

## Cause

It can remake its folder only from a table, a snapshot must hold all that it has confirmed, and only an open epoch says that a donor has applied that much. The epoch cannot open without it.

## Fix

**This is open.** A donor gives only what it has applied, which may end before what this voter confirmed from memory. With such a snapshot it would keep its seat and forget a committed write. Without its seat, two joined voters are left, which is the same stall. Three of the five have then failed, so waiting is the safe course.

The simulator had accepted any error from such a voter, and now accepts only this exit.

## Test

`LostFiles.ThreeVotersTakeWritesThoughOneHasLostItsFilesAndItsTable` is expected to fail.

## Cost

None.

## Tries and wrong guesses

No fix was built. The argument above is from reading the code.
