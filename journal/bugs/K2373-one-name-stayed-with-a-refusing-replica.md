# K2373: Under one host name, a client and a mirror stayed with a replica that refused

Status: fixed.

## Found by

A model that tested the client libraries, and wrote none of the code.

## How it showed

A name covered two replicas, and the member had no route to the voters. The replica in use stopped serving. In 15 s, neither a client nor a mirror served any of 281 reads.

## Cause

`Dialer::open` starts at the address that last answered, and was content with any node that knew a primary. A client also kept its connection after a refusal, unless the site was closed.

## Fix

The dialer goes on until it finds a node that serves. Whoever leaves a node now tells it so, and the next try starts at the following address. That also covers a node that serves but is too old for `max_age`, is too slow for a feed, or is a local reader's own.

A client dials the name again after a `stale` or `behind`, at most once a second. A local reader does so when its check, every 2 s, finds that the node does not serve.

## Test

`TwoAddresses.ANameLeadsPastANodeThatDoesNotServe` and `TwoAddresses.AReadMovesOnFromANodeThatRefusesIt`. The local reader's part has no test of its own.

## Cost

While no node under a name serves, each new connection asks all its addresses, and a client makes one a second.
