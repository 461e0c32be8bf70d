# Stored bounds, and what a name can prove

These four choices were made by argument. None was timed, since none changes the work for an existing kind of write by more than a comparison.

## A guard on two keys

The README's write held its limit as a literal, so it went on approving trades after `limit:42` was lowered. The way round,
a read and then `UNCHANGED`, costs a second round trip and also fails when the limit is raised.

The previewer, the lookahead and the overlay all assume one key for each clause, and the clause's head is hashed into receipts on disk.
A second key in the head would have changed all of them. So `ATMOSTKEY` is two internal clauses: a `load`, and a comparison with what it
loaded. The sequencer does not count a `load`, so clients see their own clause numbers. The new verbs take values after `forget`, so that
old bodies keep their hashes; a test holds the hash that 0.4.0 computes. The price is that `missing`, `range` and `text` do not say which key was at fault.

## When `FENCED` may say `unapplied`

A name's record covers all of a sender's requests only if nothing dropped it in between. A claim proves that: `FORGET` drops the claim too, and
a claim's number is never used again. A bare `ONCE` proves nothing, because "no predecessor" looks the same before and after a `FORGET`.
A tombstone for each forgotten name could tell them apart, but then `FORGET` would not free a full table. So a bare `ONCE` gets its
receipt or `unknown`. `CLAIM` and `RELEASE` had the same fault, since they leave no receipt, and they always say `unknown`.

## Where a program keeps its place

The position keeper took request n for line n. `FORGET` sets that count back, and the keeper then booked its file twice. Correcting the one
line that advised a `FORGET` would have left every other reason to send one. The keeper now counts lines in a key, guarded and raised in each
booking. That also stops the lines behind a failed one from being booked.

## Names are granted

A limited writer with no `name=` has no names. Giving it all of them would have kept old password files working, and the fault with them.
Scoping names to their user by themselves would have renamed every existing client, and a new name starts again at request 1.
