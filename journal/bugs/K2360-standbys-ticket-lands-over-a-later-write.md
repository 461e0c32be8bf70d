# K2360: A standby's ticket landed over a later write

Status: fixed.

## Found by

A tester, which is a model that wrote none of the code, while it tried to break the fix of [K2101](K2101-write-in-doubt-undoes-a-later-one.md).

## How it showed

A standby gave a ticket, and the network held the write. The program spent the ticket at the primary and set a limit to 0. The standby became primary, and the held write set the limit to 1,000,000.

## Cause

Tickets ended when a reign was lost, so all that a standby gave were good for its next one. The check was also made on a client's thread, before the write waited in the intake, where a candidate holds writes until it has won.

## Fix

A ticket holds only in the reign in which it was given. `WriteQueue::watch_reign` ends all earlier tickets when one begins: when the node becomes primary, unless it also led the epoch just before, and when its site becomes live or stops being so. Each batch carries its oldest ticket, and the intake judges that as it gives the batch to the protocol.

A `SITE` order is compared with the same number, but on its client's thread, just before it goes to the node. So an election that ends between those two steps is not noticed.

## Test

`test_pools.py`: `test_a_held_write_is_not_applied_when_its_node_is_primary_again[standby]`. No test holds a write in a candidate's intake.

## Cost

A write whose ticket was taken from a candidate gets `NOTPRIMARY`, where it used to wait for the election. Each batch has one more comparison, and each write a minimum.

## What was not chosen

Refusing `TICKET` on a standby races with the change of role. Ending tickets on each turn as a follower misses those that are given during the last turn.
