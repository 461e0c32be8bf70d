# K2390: An `UNKNOWN` that revoked nothing looked like one that did

Status: fixed.

## Found by

Two testers, which are models, named it as a lead from reading the fix of [K2101](K2101-write-in-doubt-undoes-a-later-one.md).

## How it showed

A copy that reached a standby or a replica got the same `UNKNOWN` as at the primary, after which the manual said that no copy could be applied. The ticket was still good at the primary. An `EXEC` that was sent again alone revoked nothing either.

## Cause

The reply rested on one process's tickets, though only the primary of an open epoch knows that no other node can still apply the write.

## Fix

Before it answers a copy, a node sends its sequencer a question that takes no number, in `prove_primacy`. If that is answered, the reply is `UNKNOWN SPENT`. Otherwise it is a plain `UNKNOWN`, whose text says to spend the ticket at the primary. The manual gives that step for every other `UNKNOWN`, and a reply by which to know that it has worked.

The manual changed with the code, because a node that is not the primary cannot revoke a ticket, and a lone `EXEC` names none.

## Test

`Ticketed.OnlyAPrimarySaysThatACopysTicketIsSpent`, and `test_a_stock_client_learns_whether_its_copy_has_spent_the_ticket` in `test_pools.py`.

## Cost

A copy waits for a round among the voters, which those of one pipeline share since [K2411](K2411-each-resent-ticket-takes-a-round.md). At a node that is not the primary, its connection then takes no more writes, as after `NOTPRIMARY`.

## What was not chosen

`NOTPRIMARY` for such a copy would mean "not applied". A lone `EXEC` could revoke every open `MULTI`, but then any login could cancel the writes of others, and it would still miss those at another node.
