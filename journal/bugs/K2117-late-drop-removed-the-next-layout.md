# K2117: A resent drop was applied twice, and removed the next layout

Status: fixed.

## Found by

A model that reviewed 0.9.0, and then staged it.

## How it showed

A relay lost the connection of a `drop_layout`, and delivered its request late. The library had sent it again, and the program had declared the pattern anew. The late copy removed that layout, so `PUTFIELDS` failed and raw bytes were accepted. A late declaration could likewise undo a drop.

## Cause

The libraries and the tools each had a loop that resent `LAYOUT`, and the command had no identity.

## Fix

A change goes as `LAYOUTAFTER seq`, and the sequencer refuses its steps once the pattern has been dropped after that number. The two loops are one. [The design](../layout-identity.md) has the options.

## Test

The first four tests of `test_layout_copies.py` fail without the fix.

## Cost

A bare `LAYOUT DROP` is refused, and so is a bare declaration that would change a pattern which was once dropped. That stops `drop_layout` in 0.9.0's libraries. A library's drop needs a name.
