# K2202: `status` did not say which of two networks was narrow

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

Network B carried only frames of 1,500 bytes, where the nodes send 9,000. `status` said that the nodes were reached only by such frames, but not through which network.

## Cause

Each node knew which side was narrow, and used that only to fail the primary's trials of larger frames.

## Fix

A node reports its narrow side as one of its troubles, which `status` prints.

## Test

`test_status_names_the_network_that_is_narrow` fails without the fix.

## Cost

Such a network now also raises the example alert `TidecastNodeInTrouble`, as a ticket. A primary of 0.9.0 shows the new trouble as "see its log".

## Tries and wrong guesses

Spare bits of `dead_networks` would have changed the meaning of a field that earlier releases print. The troubles are made to grow.
