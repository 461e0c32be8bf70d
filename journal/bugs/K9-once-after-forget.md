# K9: a late bare ONCE is applied again after its name is forgotten

Status: fixed.

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

Request 1 of a name was applied, the name was forgotten, and a late copy of the request was applied again.

## Cause

A forgotten name starts again at 1.

## Fix

Every voter remembers [recent forgets](../recent-forgets.md). A bare `ONCE` gets `NOTPRIMARY`, and its connection is closed, if another connection may have forgotten the name since this one was opened.
A live client sends it again on a new connection, and nobody does so for a late copy. [K294](K294-late-connection-passes-for-new.md) is what remains.

## Test

`test_a_late_copy_is_turned_away_with_all_that_follows_it` and `test_a_new_primary_knows_which_names_were_forgotten` failed before. Since every `ONCE` needs a claim (K294), `test_a_copy_whose_connection_is_late_too_is_not_applied` and `test_a_new_primary_fences_a_late_copy` stand in their place. `forgets_test.cpp` covers later requests, rewinds, snapshots and a full memory.

## Cost

A name's next user, if it writes through a connection that is older than the forget, must open a new one. A voter keeps up to about 7 MB.

## Tries and wrong guesses

No fix was thought possible, since a late copy and the first write of a new user of that pooled connection are the same bytes at the same time. That overlooked an answer that is right for both.
