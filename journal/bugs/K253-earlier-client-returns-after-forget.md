# K253: A client whose claim went unanswered takes a name that its replacement has forgotten

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

A client's first `CLAIM` was applied, and its answer lost. A second client took the name, wrote, and called `forget()`. The first then sent its claim again, got the name, and wrote. Without the `forget()` it is fenced, as the guide says.

## Cause

A forgotten name leaves no record. The node knows only that some name was forgotten since the claim was first sent, and answers `OUTDATED`.

## Fix

None is possible while forgetting frees a name's memory. Take two histories. In one, the claim was applied, displaced and released. In the other, it never arrived, and some other name was forgotten. The node's state and its answer are the same in both, and the client must be fenced in the first and go on in the second.

The outcome is the same as if the first claim had been delayed until after the `forget()`, which no client can rule out. The first client's call spans the second client's whole life, and no write is lost or doubled.

## Test

`test_such_a_client_stays_out_though_its_replacement_has_forgotten_the_name` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Fencing on every such `OUTDATED` was not built. In a cluster whose jobs forget their names, each fail-over would then stop new clients for good that nobody had replaced.
