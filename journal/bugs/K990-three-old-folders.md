# K990: three old copies of folders lose writes in silence

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

Three old copies, or two beside a retired voter, elect a primary that lacks acknowledged writes. Five replaced machines that hear no present voter serve old data, which is the rest of [K306](K306-replaced-voter-regains-its-seat.md).

## Cause

An old copy is the same, byte for byte, as a folder that missed the later writes. More than two bad disks are outside the fault model, but nothing says that there are more.

## Fix

Left to try: running replicas report their last write while there is no primary. An election by all five could wait for an operator if one of them knows of a later acknowledged write. With no such witness, no fix is possible.

## Test

`test_three_old_folders_do_not_undo_a_write_that_a_replica_knows_of` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
