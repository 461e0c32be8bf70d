# K38: a writer that can list keys can build a long run of probes

Status: fixed.

## Found by

The project's documents.

## How it showed

A client puts many keys, keeps those at the start of a listing, and removes the rest. The keys that it keeps have neighbouring slots, and every lookup among them walks the run, on every node.

## Cause

A listing is in the order of the hashes, so that a cursor works on every node, and the index was in that order too. So a run of any length cost about as many writes as the table has slots.

## Fix

The index is cut into runs of eight slots, and each lies a secret stride after the one before it in the order of the hashes. The stride is chosen so that every run has a place of its own, and any stretch of the listing is spread evenly over the index.
A client can still crowd one run, but each key that it adds there costs an eighth as many writes as the table has slots. At 13 GB, a run of 200 keys takes two billion writes, where 85 million gave one of any length.

## Test

`Secret.AWriterThatCanListBuildsNoLongRun`, whose run had about 700 keys before, and `Secret.EachRunOfHashesHasARunOfSlotsToItself`.

## Cost

Each lookup takes two more multiplications, which `table_benchmark` and `apply_benchmark` did not show above the noise of a busy machine, and which are likely a few nanoseconds. A listing reads the index out of order: one of 4 million keys went from about 0.4 to 0.6 s.

## Tries and wrong guesses

Two other cures break a promise. Refusing a put that lengthens a long run would refuse other users' keys that fall in it, although entries within the capacity must always fit. A new secret would spread the run, but stops reads on every node while it indexes the table again, and ends every cursor, whenever that client chose.
