# K2113: A fenced or discarded client still changed layouts

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A client that had thrown `Discarded` dropped one layout and declared another. So did a fenced one.

## Cause

A library sent `LAYOUT` on a connection of its own, and never asked the pipeline, which knows of both.

## Fix

It asks the pipeline before each send, and again if the live site has moved since. The command carries the client's claim, which the sequencer checks at each step, so a client that does not yet know of its replacement is fenced too. See [the design](../layout-identity.md).

## Test

`test_a_claim_that_passes_to_another_fences_a_change` and `test_a_client_whose_write_was_lost_changes_no_layout` in `test_layout_copies.py` fail without the fix.

## Cost

A named client's change waits for the answers to its earlier writes. The libraries of 0.9.0 send no claim, so a node cannot fence their declarations.
