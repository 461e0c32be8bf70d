# Names on the read path

## The problem

A read gave stored bytes, and the reader made numbers of them. That went wrong in two ways. `int64_at(value, 4)` read a
limit at the wrong offset, and nothing could tell. And a stock client that decodes strings read 250 as 12435439. 0.8.0
refused bytes to libraries that named themselves, but the real ioredis 5.7.0 and iovalkey 0.4.0 name nothing, and Lettuce
6.3 does so only if `HELLO` reports 7.2. All of those still got bytes.

## Who gets bytes

| Option | Why not |
|---|---|
| A longer list of libraries, and a higher version in `HELLO` | It fails open for the next library that is silent. |
| Refuse nameless connections | `redis-cli` is one. |
| **Names and integers by default, and bytes on request** | Chosen. It does not matter what a client calls itself, so the list is gone. |

The request is `CLIENT RAW`, or `+bytes` in the name, because pools repeat a name and no other command.

The first rule for keys with no layout was 0.8.0's: anything that is UTF-8. But 100 is `d` and seven zeros, which is UTF-8,
so an integer of an old book would have come as a string for some values and been refused for others. Every int64 within
2^53 has a byte 0 or 255, so "UTF-8 with no zero byte" keeps all of them out, declared or not.

## Which layouts

A name that is resolved by other layouts than those of the value reads the wrong field. A layout can be dropped and declared
again with its fields swapped, and a replica can apply all that in one batch.

- **Fields and whole values.** The read takes the layouts' eight bytes of version as one more range, so both are of one
  number. If the version is new, it loads the layouts and starts again. A name is called undeclared only by a read that
  was served with the known version. That range does not count towards the 256 keys.
- **Pages and changes** cannot carry a further range. They use layouts of a later number, and only those that were active
  before the page or the write. The one thing that later layouts cannot tell is a layout that has been dropped since. Its
  records then have no names, and a plain connection is refused them.
- **A stale node** still gives the changes that it has. So for those it reads its last known layouts, which need only be
  no older than the write.

One class, `layouts::FieldReader`, does this for the local reader, the client, mirrors and the node's own replies.

Two traps turned up. A missing key is refused during an import, so on a cluster with no layouts every plain read would have
been refused then. The layouts' entry is exempt. And the sequencer [logs only the bytes that a put changes](changed-bytes.md),
so raising a limit from 1,000 to 1,256 gave the feed one byte of an integer, which has no value to show. Logging such records
whole would cost 422 bytes in place of 34. The spans are widened to whole `INT` and `TEXT` fields instead, which costs at most
14 bytes a span for integers.

Mirrors get the layouts through `IMPORTS` and `EXPORT`, as they get the import's marker, so their file did not change.

## Large integers

An integer is below 2^53 in size, so a double holds it. But a parser must also get there. A mock server sent the 300 largest
integers of each sign to real clients:

| Client | Wrong, of 600 | The smallest |
|---|---|---|
| ioredis 5.7.0 and 6.2.0, node-redis 6.4.0 | 0 | |
| node-redis 4.7.0 and 5.8.2 | 48 | 9007199254740945 became 9007199254740944 |

Those two add a digit's ASCII code before they take 48 off. The versions that the tests already ran would have hidden that, so
they now run 5.8.2 too. Narrowing the range would have refused data that 0.8.0 stored, and strings for every integer would
burden every client. So only the last 48 of each sign come as a big number, or in RESP2 as digits.

## Cost

A local check of an account's limit and exposure, in instructions (Callgrind, one layout, through `Reader`). Neither form
allocates once it is warm.

| | Two ranges | Two fields by name |
|---|---|---|
| One check a call | 1,718 | 2,567 |
| Batches of 16, with the version in each query | 1,033 | 1,646 |
| Batches of 16, with the version at both ends | 1,033 | 1,282 |

The version costs a lookup of its own, which two fields of one key win back by sharing a range. A batch of four or more reads
it only before and after its queries. If a query was served later than that, as after meeting a write, the batch is read again
with the version in each. `build/table_benchmark` times both forms.

A handle that resolves a name once was not built. It could save only the matching of the key and the name, would still need the
version and a check that the key fits the layout, and would be one more thing for each binding to wrap.

On a node, a `READ` of 400 bytes of text took 3,614 instructions in 0.8.0. It takes 3,600 on a raw connection, and 5,125 on a
plain one, which also looks for the layouts and checks the text. That table had no layouts.
