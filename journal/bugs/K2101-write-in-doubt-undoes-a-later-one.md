# K2101: A write in doubt landed after a later one

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, with redis-py 4.3.4 against unchanged nodes. [The design of tickets](../tickets.md) had named it as a price.

## How it showed

The network held the `EXEC` of a raise. redis-py sent the `MULTI` again and got `UNKNOWN`. The program read the old limit, as the manual advised, and set it to 0. The held `EXEC` then set it to 1,000,000.

## Cause

A ticket had one mark, which was set when its command was queued. A copy got `UNKNOWN` at once, and neither cancelled the first nor waited for it. The first could also be waiting for room, or in the node's fair queue.

## Fix

A ticket is unused, held, flying or over. A copy revokes one that is held, whose request then gets `UNKNOWN` too. It waits for one that is flying until the node has answered it. `SITE` orders take the same steps.

A copy that goes to a later primary can revoke nothing. So once another node may have been primary, a node answers `NOTPRIMARY` to the tickets of its earlier reign, even when it leads again.

A write that is never sent again may still arrive late. The manual now says how to spend its ticket. A ticket that a standby gave, in a write that is held until that standby is elected, was not covered until [K2360](K2360-standbys-ticket-lands-over-a-later-write.md).

## Test

`Ticketed.ACopyRevokesATransactionThatAwaitsItsExec`, `Ticketed.ACopyIsAnsweredOnlyOnceTheFirstHasBeen`, and the first two tests of `test_pools.py`.

## Cost

Two more compare-and-swaps for each ticket, and a ring of 4 MiB in place of 2. A copy may wait for the first one's commit, and up to 10 ms more. Writes with `ONCE` pay three tests of an empty list. With the fixes of K2102 and K2151, the reply to a batch of one write runs 1,372 instructions, within its budget of 1,386.

## What was not chosen

Revoking in the intake would have to cut one request out of a drafted batch. Expiring tickets at every election would give `UNKNOWN` for good tickets when the same node is elected again.
