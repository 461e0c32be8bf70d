# K1194: `import` loaded a drill that started meanwhile

Status: fixed.

## Found by

A model that tested the operator's tools on real nodes.

## How it showed

A drill was first in `--server`, and down when `import` chose its cluster. It started while the input was read, got the rows, and the command succeeded.

## Cause

`import` only removed the strangers that it had heard, and each later connection bound itself anew. `changes` stayed with no cluster if the chosen node named none yet. `handover` without a primary, and `site lost`, went through the whole list.

## Fix

`import` binds one roster to a primary of the chosen book, and all its connections share that. With several servers, `changes` waits until the choice names a cluster. `handover` asks only the chosen cluster's voters, and `site lost` only a site of the chosen book.

## Test

`test_late_drill.py`. The changes to `changes` and `site lost` came from reading, and have no test of their own.

## Cost

`changes` waits for up to 10 s if no server names a cluster.

## Tries and wrong guesses

Dropping the unheard servers would also drop a second site that is down for a moment, and an address can pass to a drill later.
