# K996: nodes refuse again about 50 ms after a fail-over

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

On calm hosts, [single fail-overs](../figures-0.7.0.md#fail-overs) took 55, 72 and 85 ms until the last refusal, although no election was slow.

## Cause

It is not known. The like timing suggests the old primary's exit or return.

## Fix

Left to try: trace a fail-over in which the old primary is not started again, and one in which it is.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
