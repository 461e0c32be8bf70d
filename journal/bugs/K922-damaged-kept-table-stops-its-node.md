# K922: a damaged kept table kept its node from starting

Status: fixed.

## Found by

A tester, which was a model, that checked the clients' record under random damage.

## How it showed

After a flipped bit in the first eight bytes of a stopped node's table, or a truncation to nothing, every start said that it was not a Tidecast table.

## Cause

A node must never replace a file that is no table, and it knew a table only by its magic.

## Fix

The node writes its table's device, inode and time of birth into the lock file, and replaces that file whatever it holds. Any other file still needs the magic.

## Test

`test_a_node_replaces_its_own_table_whatever_it_holds`.

## Cost

One page for the lock file.

## Tries and wrong guesses

Accepting an empty file, or a magic that is nearly right, would not cover a zeroed page, so it was not tried.
