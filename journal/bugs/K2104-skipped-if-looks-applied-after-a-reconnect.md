# K2104: A skipped `IF` looked applied after a reconnection

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, with redis-py 4.3.4 against unchanged nodes.

## How it showed

A client sent `CLIENT EXPLAIN`, and its node restarted. A reservation whose `IF` skipped then got a plain number, which means that nothing was skipped.

## Cause

Only a connection that had sent `CLIENT EXPLAIN` got the mask.

## Fix

Every connection gets it. What else `CLIENT EXPLAIN` and `CLIENT GUARDSEQ` add is only missing after a reconnection, and not misread. `+explain` in the name keeps it.

## Test

`test_a_new_connection_tells_a_skip_and_keeps_the_settings_in_its_name`.

## Cost

A program that uses `IF` through a stock client must take an array where it took a number.
