# Two sites on separate machines

## The question

Across a round trip of 30 ms, with real power cuts, does a switch or a promotion lose a confirmed write? Does a rolling upgrade?

Two sites have run only on one machine, where all ten voters share one kernel, one clock and one disk, and the lab stands in for the distance.
Eleven machines are the fewest that give each voter its own, and keep the clients' record away from the faults.

By [the promises](../docs/reference/promises.md#two-sites), the answer is wrong if any of these happens:

- A switch, a power cut or a step of an upgrade loses any acknowledged write, confirmed or not.
- A promotion loses a write that `WAITREMOTE` has confirmed, or keeps other writes than those up to the number that it prints.
- A write is applied twice, or a site serves a read after the other has taken over.
