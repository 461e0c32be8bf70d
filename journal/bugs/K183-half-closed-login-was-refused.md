# K183: A right password was refused if its client had closed its sending side

Status: fixed.

## Found by

The outside check of the fixes to the client port, as a lead.

## How it showed

While logins were being slowed, a client that sent `AUTH` and a command and then half-closed, as `nc -N` does, got `ERR busy`.

## Cause

The fix of K35 dropped every waiting login whose client had hung up, so that a guesser cannot lengthen the line without holding connections.

## Fix

Three such logins in each line keep their places. A node cannot tell a half-closed client from one that has left until it answers, so more would give the guesser that power back.

## Test

`Security.ASlowedLoginIsAnsweredThoughItsClientHasSentAllItWill`, which fails without the fix.

## Cost

A guesser that hangs up can delay its victim's login by 0.3 s more.

## Tries and wrong guesses

None.
