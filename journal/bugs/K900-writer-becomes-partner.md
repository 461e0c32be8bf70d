# K900: an open or bad `passwords` file made a writer a partner

Status: fixed.

## Found by

A model that tested the client port of 0.7.0.

## How it showed

A writer gained `CHANGES RAW` and `SITE ASK` from a file of mode 666, and also beside a bad line of its own.

## Cause

Roles were compared as numbers. `partner` sorted below `write`, but is no subset of it.

## Fix

`<=` on roles now means a subset of rights, and the other comparisons are deleted, so none can come back. A user with a bad line keeps only what its old and new roles share. A partner that becomes a writer loses its connections.

## Test

`PasswordsFile.NoFaultyFileTurnsAWriterIntoAPartnerOrBack`.

## Cost

None.

## Tries and wrong guesses

None.
