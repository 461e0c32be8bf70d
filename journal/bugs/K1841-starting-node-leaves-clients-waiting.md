# K1841: A starting or stopping node took connections that it could not answer

Status: fixed.

## Found by

A model that read release 0.8.0 against the manuals of what it uses, and staged the case. [A run on separate machines](../where-the-time-goes.md#what-stands-in-the-way) met it too.

## How it showed

`PING` waited 0.9 to 1.2 s with `memory` at 3 GiB, and a TCP health check passed meanwhile. A restarting voter held a benchmark's writers for 9 s, although the new primary was ready after 36 ms.

## Cause

The client port and the catch-up port listened before the table was filled. The catch-up port stayed open while a stop copied the table, and so did a port that the node had inherited. The lab handed its nodes sockets that listened already.

## Fix

The client port is bound first, so that a wrong address fails at once, and listens only when the node can answer. The catch-up port is tried first, and opened with the donor. All close before the table is copied. An inherited socket need only be bound, and the lab's are.

## Test

`test_a_starting_node_takes_no_connection_on_any_port`.

## Cost

Another program can take the port during the start. The start then fails, and leaves the kept table in place.

## Tries and wrong guesses

None.
