# K90: reads were refused while the cluster served

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader. The outside check of 0.5.1, on leads in the clients,
commands and tools.

## How it showed

A client that was given one standby never learned the other voters. A last try skipped voters that had been lost lately. After a
rolling restart, dead idle connections used up a read's tries.

## Cause

Any one voter ended the search for voters. The end of a shunning ranked before being a voter. The end of a kept connection counted
as its node's silence.

## Fix

A client asks the primary until it knows five voters, with a pause that doubles from 100 ms to a minute. A last try goes to a
voter first. A kept connection that fails before its time is up is replaced within the same try.

## Test

`Cluster.AReaderAsksThePrimary…`, `Client.AReadsLastTryGoesToAVoterThatWasLostLately`,
`Client.AConnectionThatEndedWhileIdleCostsNoTry`, and their likes in `test_clients_network.py`.

## Cost

A reader that cannot reach the primary has one read a minute held up by `read_timeout`.

## Tries and wrong guesses

None.
