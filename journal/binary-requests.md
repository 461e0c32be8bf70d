# Binary requests

## The problem

A primary's client threads took 1,840 ns for each `trading` write, so four of them were full at 2.2 million a second. Named fields had raised parsing and drafting from 3,991 instructions to 5,766, and a library's checksum came on top of that.
A request was summed three times on that thread: by a CRC of its RESP, by a chain of hashes over its words for the receipt, and by a CRC of the node's own form. A skeleton with binary requests, no names and no checksum had parsed and drafted in 280 ns, against 0.8.0's 760.

## Options

| Design | Verdict |
|---|---|
| The library learns the layouts, and sends the sequencer's own form with offsets | Not built. The node must still check each offset and each record, since a client is not trusted. Each library would need a cache of layouts, and a way to rebuild its unanswered writes. The translation, and its unchecked moment, would only move. |
| Prepared writes, whose names are sent once | Not built. It adds state to each connection, to save the 100 instructions that finding names now costs. |
| A binary parser beside the RESP builder | Not built. Two builders would each need every rule, and the same hash from different words. |
| **Typed words that carry names. RESP is translated to them, and one builder reads both.** | Chosen. Nothing in a request can be stale, and the two kinds agree by construction. |

The translation refuses nothing. A word that is no number stays bytes, and the builder says so, which keeps each error in one place. Codes and sizes share no first byte, so a clause that is cut short cannot swallow the next.

## One hash in place of two sums

The library's checksum is the XXH3 of the clauses, and that is also the hash which the receipt keeps. So the end-to-end check costs a node only the CRCs of 20 bytes of head and of the `ONCE` clause.

- **A write that names no field** keeps the hash of 0.8.0, so that its copy is known across the upgrade. It pays for both hashes.
- **`123` may be text,** and only a layout can tell. The hash must not depend on one. So a value that is exactly a number's digits travels as that number, and becomes digits again in a `TEXT` field.
- **The hash is compared after the translation,** so damage to the input at any earlier time is found. An error is sent only once the hash holds, or a flipped bit could pass for the client's mistake.
- **The head has its own sum,** so a damaged size is found at once, and an oversized request needs no sum as it is passed over.

This does not close [K991](bugs/K991-damage-outside-the-table.md). The library's bytes are not those that the sequencer checks, since names become offsets and requests become a draft. Each new form is still written a moment before it is summed.

## Each step's gain

These are instructions for a `trading` write in a batch of 24, from `benchmarks/instructions.py`.

| Step | Binary, with sums | RESP, with none |
|---|---|---|
| Before | | 5,766 |
| Binary requests, and RESP translated to them | 4,141 | 6,240 |
| The changes below | 3,612 | 5,457 |
| The sequencer's check of the requests moves to this thread | 3,675 | 5,519 |
| Replying, before | | 186 |
| Replying, with one reply for a run of applied writes | 82 | |

| Change | Instructions saved |
|---|---|
| Records and patches are made in place, a name of four to eight bytes needs no XXH3, and a key's layout is found by the byte in which the patterns differ | About 400 together |
| A client's name is hashed only if the write has a `FORGET`, and its grant is tested inline | About 90 |
| The draft fetches each slot as it hashes the key, and sums slots in three chains | About 40 |
| RESP's verbs are compared four letters at a time, and short names are copied inline | About 250 more, for RESP |

The first translation was a wrong guess: the cheaper hash was expected to pay for the extra pass, and RESP got 8% slower.

TIMES
