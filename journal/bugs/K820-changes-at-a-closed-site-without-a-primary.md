# K820: a closed site answered CHANGES again once it had no primary

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md), by reading the fix of [K665](K665-changes-at-a-closed-site.md).

## How it showed

Four voters of a yielded site were killed. The fifth then answered `CHANGES` from a cursor before a write that the promotion had lost.

## Cause

The feed took a site for closed only while that was the reason for refusing reads. A node gives one reason, and `no_primary`, `clock`, `catching_up`, `joining`, `loading` and `damaged` all come first.

## Fix

The node tells the feed itself whether its site is closed, by the last word of a primary. A node that has heard no primary since its start knows of no acknowledged write, and so gives none.

## Test

`test_a_yielded_site_that_loses_its_primary_still_gives_no_lost_write` got an answer without the fix.

## Cost

The node's thread compares one flag in each turn.

## Tries and wrong guesses

None.
