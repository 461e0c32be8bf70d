# K2376: A held write landed after a switch of sites and back

Status: fixed.

## Found by

A tester, which is a model that wrote none of the code, while it tried to break the fix of [K2101](K2101-write-in-doubt-undoes-a-later-one.md).

## How it showed

The program spent the ticket at the other site, and set a limit to 0. After the switch back, the held write set it to 1,000,000.

## Cause

Only the site's own epochs ended tickets, and a node stays the primary of its site while that is warm.

## Fix

The rule of [K2360](K2360-standbys-ticket-lands-over-a-later-write.md). A strict site that only lacks its lease keeps its tickets, since it must be warm before it can follow the other's writes.

## Test

`test_pools.py`: `test_a_held_write_is_not_applied_when_its_site_is_live_again`.

## Cost

Tickets that were taken before a switch or a promotion get `NOTPRIMARY` after it.
