# Fencing client names

## The problem

In 0.3.0 two processes could use one name. Each asked `LASTONCE`, got 0, and sent request 1. If the clauses differed, the
second got an error. If they were the same, it got the first one's receipt, exactly as a resend would. Two desks each
reserved 600 under a limit of 1,000, both were told "applied", and the exposure was 600. Nothing in a request said who
had sent it, so no rule on the server could tell the two cases apart.

The same gap caused two documented faults. A dead process's connection could deliver a write after its successor had
read `LASTONCE`. After `FORGET`, numbers began again at 1, so a late copy was applied twice.

## Options

These were weighed on paper. Only the last of each group was built.

**What names a holder**

| Option | Why not |
|---|---|
| The connection | A client reconnects at every fail-over, and would have to claim again. Two live clients would then take the name from each other for ever. |
| A random token mixed into the body's hash | It detects a rival, one time in 268 million fails to, and stops nobody: both go on writing. |
| A counter in the record, as Kafka's producer epoch | `FORGET` deletes the record, so the counter starts again and an old holder's late write matches it. A tombstone would defeat `FORGET`. |
| **The sequence number of the claiming write** | It is never used again, even after a restore, and it is already stored: it is the entry's `written`. |

**How a claim is sent again.** A plain `CLAIM name` is not safe to repeat. When a primary pauses, the library gives up on
one connection and sends the claim on another. The first copy may be read second, and fence its own sender. So a claim names the claim that
it replaces, as a compare-and-swap does, and the refusal carries the holder. A restart costs one more round trip. The plain
form is kept for people at `redis-cli`.

**What a fenced client is told about its last writes.** Refusing everything is safe, but a client that lost its
connection would never learn whether its last write counted. Answering from any receipt brings the bug back, because the
successor may have sent the same clauses under the same number. So a claim records the claim before it and the last request
at that moment. Requests up to that point are the predecessor's, and get their receipts. Later ones were never applied. A holder two claims back
is told `unknown`. `testing/planted/share-receipts.patch` removes that boundary, and 94 of the simulator's first 100 seeds catch it.

## Storage

The claim is one more entry beside the head, so records of format 1 are simply names without a claim, and nothing is
migrated. The log item is a `forget` with an impossible page count, since all eight kinds were taken. The claim lies outside the
body's hash, so a receipt still matches when a later holder sends the same request.

## Room on a full table

A receipt needs a new page every 64 requests, and that page used to compete with values. So a same-size overwrite, such as a kill
switch, could get `FULL`.

| Option | Why not |
|---|---|
| Charge a name its whole window when it first writes | 112 KiB for a name that writes once. The 7,635 dead names that were found would have cost 835 MiB, not 8. |
| Wrap the ring early, or evict idle names | A resend would lose its outcome, or be applied twice. |
| One reserve for all records | Dead names fill it, and then the live ones stop. |
| **A reserve whose second half only known names may use** | Chosen: `writes/room.hpp`. It costs 8 MiB, or a sixteenth of a small table. |

## What it costs users

Each client's first write waits for two or three round trips, where it waited for one. `last_request()` now takes the name, so a
monitor must use `LASTONCE`. A restore from before a claim fences a client that is still running, which is right, since its
request numbers went back too.

Each write carries two more words. One connection of `testing/cluster/clients/workload.cpp` made 2 million skewed sums on 20,000 keys,
against one 0.4.0 lab of five sleeping nodes on a shared machine. In millions of writes a second:

| Library | Three runs |
|---|---|
| 0.3.0, with a bare `ONCE` | 2.49, 2.14, 2.11 |
| With claims, framing each word in the string with two `resize()` calls | 2.14, 2.13, 1.75 |
| With claims, framing short words on the stack | 2.61, 2.25, 2.04 |

The first version's loss came from how words were framed, and not from the claim. Python's rate did not move: 102,000 to 123,000 a second before, and
108,000 to 127,000 after.
