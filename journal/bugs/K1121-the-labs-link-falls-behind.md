# K1121: on busy cores, the lab's link between two sites carried nothing in time

Status: fixed.

## Found by

A model, which looped `test_two_sites_copy_fail_over_switch_and_promote_with_groups` under the thread sanitizer after it had failed once.

## How it showed

`lab sites` failed with "nothing was paired, since no other site answers". On three cores that happened in 4 of 5 runs, with and without [K1120's](K1120-saturated-cores-serve-nothing.md) fix. Only the lab was at fault.

## Cause

The threads that stand for the link had the priority of any other. In 3 s, one ran for 89 ms and waited for 2.1 s.
The gateway also asked the other lab for its addresses once for each call, one call after another. A node gives a call up after 1.5 s and calls again, so a slow gateway can be left with only calls that were given up.

## Fix

The link's threads go before the nodes, as the switch's do. Calls that wait together share one question.

## Test

That test, under the thread sanitizer on three cores. `test_the_link_between_two_sites_goes_before_their_nodes` checks the priorities. No test shows that calls share a question.

## Cost

None.

## Tries and wrong guesses

K1120's fix was suspected first, since it takes time from the clients' threads. The failure came without it too. The two changes were not tried apart.
