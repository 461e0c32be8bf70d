# A secret for the slots

## The problem

A key's slot came from a fixed hash, and `LIST` returns keys in the order of their slots. So the first pages of a large cluster's listing, written
into a smaller cluster, made one run of probes, and stalled every node for 11 s. The slot had to depend on a secret that all nodes of a cluster
share, since a cursor must work on any of them.

## Where the secret comes from

| Option | Outcome |
|---|---|
| Derive it from the cluster key | The key rotates, and a drill or a test cluster often has the same one. |
| Draw it with the cluster id, and adopt it only into an empty table | A restored folder fills its table before there is an id, and a folder of version 2 has an id but no secret. |
| Put it in the log | Old folders still load before that record exists, and a restored cluster would share its source's secret. |
| The primary's table has it, and followers adopt it | Chosen. It is one rule, and nodes that disagree for a while give no wrong answer. |

Only the last was built. Its price is that a full table may have to be indexed again, which took 0.34 s for 10 million keys of 400 bytes. That
happens once, to voters that start from a restored or older folder. It also means that a hash can go out of date, so reads, batches of writes and
prepared records each note when theirs were taken.

## The hash

Keys of unusual sizes used XXH3, whose seed does not prevent chosen collisions. They now use the same AES rounds as the others. The size also
passes through two secret rounds before any of the key is added. Before, it could be cancelled by a change to the key.

The best of 300 passes over 1,024 cached keys, in ns a key, on a busy 32-core virtual machine whose runs varied twofold:

| Key size | Fixed hash | Secret hash |
|---|---|---|
| 8 to 48, mixed | 1.4 to 3.3 | 2.6 to 7.0 |
| 64 | 4.2 | 4.0 |
| 1,024 | 21 | 84 |

## The cursor

A cursor must fit a double's 53 bits. 29 give the place, and 24 are a code over the place and the last discarded number. A cursor that should be
refused therefore passes once in 17 million. The first version refused it as `discarded`, but clients answer that by forgetting the number of their
last write, which may still be good. It is `bad_cursor` instead.

## Duplicate rows in an import

`import --check` of 10 million short rows took 1.0 to 1.7 s with the hand-made table, which keys in hash order made quadratic. Abseil's seeded set took
5.5 s on the reading thread, and takes 2.8 to 3.3 s with the batches and the second thread kept.
