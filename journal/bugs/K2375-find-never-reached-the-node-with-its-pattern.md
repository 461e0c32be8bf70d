# K2375: A reader's find never fell back to the one replica that had its pattern

Status: fixed.

## Found by

A model that tested the client libraries, and wrote none of the code.

## How it showed

Only the fourth of a reader's servers had the pattern. While its own node was cut off, none of 40 finds was served.

## Cause

`Neighbours::keep_best` kept the first three nodes, whatever their patterns.

## Fix

It remembers which patterns each node has refused. While all that it keeps lack one, it dials the next node too, and keeps the first that has not refused it. A find prefers such a node. What it knows of a node that it has let go lapses after a minute.

Shunning a node for a missing pattern was the simpler fix. But that would send all other reads to the voters, and two patterns on two nodes would push each other out.

## Test

`FallbackTest.AFindReachesTheOneNodeThatHasItsPattern`.

## Cost

One more connection for each such pattern. The first finds that fall back may be refused while it searches.
