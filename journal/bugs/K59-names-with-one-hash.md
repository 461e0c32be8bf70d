# K59: two client names could share one record

## Found by

The outside checks of 0.5.1, on commands and access and on leads about clients.

## How it showed

A user who was limited to `gateway-` names computed one with the hash of `settlement-engine`. It read, claimed and forgot that record, and the owner's resent payment was applied twice. Claims under long twins of short names also overfilled the table.

## Cause

A record is keyed by the unkeyed XXH3-128 of its name, which has easy second preimages, and the name in its head was never compared. A draft also joined two requests into one run by that hash alone.

## Fix

`OnceRecord::state` compares the stored name. A name whose id another holds is unknown, so it reads nothing and forgets nothing, and whatever would give it a record gets an `ERR`. Drafts compare names.

A twin that is made before its victim's first request still makes that request fail, loudly and with nothing applied, until the twin is forgotten.

## Test

`Twins` in `src/state/writes/names_test.cpp`.
`Twins.OneThatCameFirstDoesNotBlockTheOther` is expected to fail, for the twin that comes first.

## Cost

One comparison of the name for each batch.

## Tries and wrong guesses

A cryptographic hash would also end that squatting. It was not tried: logs name clients by text and replay derives the id, so stored logs and checkpoints would need the old hash for ever.
