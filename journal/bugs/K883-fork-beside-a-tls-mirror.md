# K883: a forked child hung beside a TLS mirror

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

A program with 64 mirrors forked workers while its nodes refused. Six of 667 workers hung for ever in their first connection.

## Cause

A mirror's thread held one of OpenSSL's global locks at the fork, and the child has no such thread.

## Fix

Every call into OpenSSL holds an `OpenSslUse`, which is a shared lock. A fork takes that lock exclusively. No holder waits for the network.

## Test

`OpenSslUse.AChildCanUseTlsWhateverItsParentsThreadsWereDoing` fails without the fix.

## Cost

Each send or receive over TLS takes a shared lock, and a fork waits for the steps of handshakes that are running.

## Tries and wrong guesses

None.
