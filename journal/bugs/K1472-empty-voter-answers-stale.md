# K1472: an empty voter answers a write with STALE

Status: fixed.

## Found by

A model that tested 0.8.0.

## How it showed

A write whose claim or guard named a book got `STALE starting 0` from a voter that had yet to learn its own book. A library may report that as `rejected`, where it should look for the primary.

## Cause

The client's thread refused the write itself, with the error of a read.

## Fix

Such a write is [unjudged](K1470-kept-claim-is-fenced.md). It gets `NOTPRIMARY` in its turn, and so do the connection's later writes.

## Test

`test_an_empty_voter_sends_a_write_that_names_a_book_to_the_primary`, which got `STALE` from 0.8.0.

## Cost

As for K1470.
