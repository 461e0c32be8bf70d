# K38: a writer that can list keys can build a long run of probes

## Found by

The project's documents.

## How it showed

A client puts many keys, keeps those at the start of a listing, and removes the rest. The keys that it keeps have neighbouring slots, and every lookup among them walks the run, on every node.

## Cause

A listing is in the order of the index, so that a cursor works on every node. That order tells what the secret hides.

## Fix

None was made, since both cures break a promise. Refusing a put that lengthens a long run would refuse other users' keys that fall in it, although entries within the capacity must always fit. A new secret would spread the run, but stops reads on every node while it indexes the table again, and ends every cursor, whenever that client chose.

## Test

`Secret.AWriterThatCanListBuildsNoLongRun`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
