# K948: a far archiver never started, and said nothing

Status: fixed.

## Found by

A tester, which is a model, with a lab test of the changes since 0.7.0.

## How it showed

With TLS, a login, three plain replicas in `--server` and a round trip of 300 ms, the archiver printed nothing for 40 s. 0.7.0 started.

## Cause

Each search for the primary got 2 s, and the next began with new `Contacts`, which had forgotten all that the last had learned.

## Fix

`find_source` keeps the `Contacts` of each search, so that its tries add up. Every 30 s it says what it waits for.

## Test

`test_it_starts_over_a_round_trip_of_300_ms`. No test covers the message.

## Cost

None.

## Tries and wrong guesses

None.
