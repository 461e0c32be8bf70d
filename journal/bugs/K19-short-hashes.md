# K19: a body's hash and a cursor's code are short

## Found by

The project's documents.

## How it showed

Another body under a used `ONCE` number gets the first body's outcome once in 268 million times, and is not applied. A stale `LIST` cursor passes once in 17 million.

## Cause

A receipt keeps 28 bits of the body's hash. A cursor must fit the 53 bits that every client holds exactly, of which its place takes 29.

## Fix

None was made. Any code shorter than what it covers passes sometimes. A wider body hash would make that rarer, but needs new log items, new pages of receipts and a migration of both, for a case that begins with a client that uses a number twice. The cursor has no bits to spare.

## Test

`Once.AnotherBodyUnderOneNumberIsRefusedWhateverItsHash` finds two such bodies, and is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
