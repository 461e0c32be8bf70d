# K215: Stalled clients that came and went kept large writes waiting

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

In 16 MiB, 120 clients stalled inside large requests, gave up after 5 s and tried again. Another client's write of 200 kB waited 8.4 s, where K32 allows 2 to 4.
That was on busy cores. On quiet ones the script did not differ from its control, so its finder called it a lead. In another run, pipelines waited 28 s with a single eviction.

## Cause

The 2 s before an eviction started again whenever any request ran on a grant. Each honest request that got through thus saved the stalled ones, and ended the search for them among those in the line.

## Fix

Once memory has been full for 2 s, those who have stalled for 2 s are closed, whatever else gets through. The search goes on until all who were then in the line have had their grant. The same script's longest wait is 3.1 s.

## Test

`SmallBudget.HoardersAreEvictedThoughSomeRequestsGetThrough` fails without the fix.

## Cost

A client that holds memory and is silent for 2 s, as inside a `MULTI`, can now be closed during an overload by others. The promise always allowed that.

## Tries and wrong guesses

Searching for as long as anyone waits would close honest clients on slow links all through an overload, so the search is bound to the line as it stood.

This rule first began at the same 2 s as the rule for stuck memory, and could come one turn before it. It then closed a small client that had stalled for 2 s, in place of the large one that had stalled a moment less. `AnEvictionStopsOnceHalfIsFree` showed that once on a busy host, so the rule now begins half a second later. No test stages that race.
