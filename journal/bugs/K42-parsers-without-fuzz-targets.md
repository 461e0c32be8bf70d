# K42: Several parsers had no fuzz target

Status: fixed.

## Found by

The project's own journal of fuzzing, as the outside check of 0.5.1 read it.

## How it showed

It did not show as a fault. Nothing fuzzed a RESP session, the catch-up connection, labels, the promise and checkpoint files, or the client library's reply parser.

## Cause

The first targets covered the parsers that need no socket or folder.

## Fix

Four targets were added to `scripts/fuzz`, which CI runs with a fixed seed.

| Target | Drives | Also requires |
|---|---|---|
| `session` | A `Connection` on a pair of sockets, with every command | A lone connection never waits for memory, and holds none once it has ended. |
| `catch-up` | A donor's `Acceptor` and a fetcher's `Inlet`, on loopback | Only an unchanged approach is admitted, and only sealed messages are taken. |
| `labels` | `inspect` on a promise, a checkpoint and their folder, with right checksums | |
| `replies` | The C++ library's parser, which C and Java share | No part of a reply passes for a whole one. |

About 20,000 runs of each, under the address and undefined-behaviour sanitizers, found no fault. The Python library's parser has no coverage-guided target. It is tested with odd replies (K110).

## Test

`Fuzz.EverySeedGetsPastTheChecks` holds each target's seeds to being accepted.

## Cost

About a minute of one core in CI.

## Tries and wrong guesses

None.
