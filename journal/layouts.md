# Layouts

## The problem

Values had no type, so a guard took any eight bytes within ±2^53 for an integer ([K18](bugs/K18-text-passes-for-an-integer.md)). A probe of 0.8.0 reserved 500 million under a limit of 1,000 with padded text, with a big-endian double, with an offset that was wrong by four, and with two int32 fields.
The last two are ordinary slips, and no rule about bytes can catch them. One tag for each value cannot describe a record either. So keys have declared layouts, and an `INT` is written only from decimal digits.

All layouts are one ordinary entry, whose first eight bytes are its version. So the log, snapshots and a second site needed no new format. Client threads turn names into offsets, and entries, patches and appliers are unchanged.

## A write that races with a declaration

A client thread builds a write with its cached layouts, and the sequencer decides it later. In between, a layout may be declared, taken back by a fail-over, or dropped.

| Option | Verdict |
|---|---|
| The sequencer resolves names. | Exact, but it puts over 100 instructions a clause on the one thread that cannot be multiplied. |
| A batch names its version, and is refused if that differs. | Every writer would get errors whenever anybody declared anything. |
| The same, but the batch goes back to be built again. | Each batch would keep its words, and later batches of the connection would have to come back too, to keep their order. |
| **A batch names its layouts. If the version differs, the sequencer judges each write by both.** | Chosen. The usual cost is one comparison a batch, and nothing goes back. |

It works because nearly every change keeps a write's meaning: a layout of other keys, or more fields at the end. What is left is raw bytes over a new layout, which must be refused anyway, and a write to a layout that is being dropped.
The sequencer reads the entry again after it starts and after each declaration. With a crew, that waits for the batch before, as the marker of an import does.

## A write that the layouts refuse

The client thread cannot answer `ERR` by itself. Its node may be a lagging replica, its layouts may be outdated, or the write may be a copy of a `ONCE` request that was applied, perhaps by 0.8.0.
So it sends a **question**, which is the `ONCE` clause alone, and holds the connection's later requests. The answer is `NOTPRIMARY`, a receipt, "those layouts hold", or "build it again". A refusal costs a round trip, and an accepted write nothing.

A copy must match its receipt under any layouts, so the hash may not cover resolved offsets. Answering without a hash was rejected, since another write under the same number would be told that it was applied.
A named clause is therefore hashed with its name's hash and offset 0, and gets its offset afterwards. The `...FIELDS` clauses are hashed by their words. A write that uses only offsets has the hash that 0.8.0 gave it.

## Declaring

`LAYOUT` scans, makes the layout pending, scans again and makes it active. Each write replaces the entry only if the version is still the one that it saw. The command chooses each step afresh from the layouts in force, so commands may overlap or resume.

- **The first scan** was not in the first design. Without it, a mistaken `LAYOUT`, or a late copy of a `DROP`, would bar a live pattern's writers for a whole scan before it failed.
- **The nonce.** Two pending spells of one layout had equal bytes. A slow scan could begin in the first, miss a key that was written between them, and activate the second. Each spell now has a random number.
- **`ABSENT` as the guard** of a first declaration fails during an unfinished import. The version does not.
- **The role** is `write`, for every key of the pattern. Such a user can already overwrite those keys, and `admin` would have kept programs and imports from declaring their own.

## Lengthening a record

`DEFAULTFIELDS` must keep a record's bytes and append the rest, even if earlier writes of its batch have patched them. Reading the table at that point would gather the crew each time.
Instead the slot's finding keeps the value if it is shorter than the default. The evaluator lays the batch's patches over it, and logs an ordinary put.

## 2^53

JavaScript rounds 2^53 + 1 to 2^53, which 0.8.0 accepted, and deltas and limits had no bound at all. Refusing 2^53 only in words would have left sums that an export could not import again. So the one range is now ±(2^53 - 1).

## Cost

These are instructions for one `trading` write in a batch of 24, from `benchmarks/instructions.py`. The write now names its fields, and so has more words.

| State | Parse and draft | Decide | Apply |
|---|---|---|---|
| 0.8.0, with offsets and packed bytes | 3,991 | 3,188 | 1,827 |
| The first version | 7,421 | 3,682 | 2,412 |
| One patch for adjacent fields, and the look-ups below | 6,116 | 3,134 | 1,897 |
| Records made in place, with the parser's fast digits | 5,753 | 3,134 | 1,898 |

The first version cost 840 instructions even with no layout declared. Recording refusals in a separate object, in place of catching them inside the builder, and inlining the look-ups won back 530 of them.
A pattern's prefix is compared as two words, and a name is found by the hash that the receipt needs anyway. A cache of the last key's layout was dropped, since comparing keys cost as much as matching them.
`std::ranges::copy` from a `string_view` compiled to a loop over bytes, which cost 320 instructions a write.

With a pattern such as `account:?`, a name costs about 120 instructions more than 0.8.0's unchecked offset, or 22 ns on a busy machine, and a checked offset about 95. With `pos:?:*`, whose parts must be walked, a name costs up to 330. Client threads thus run 44% more for this write, of which about 170 are the parser's for its further words. That is the price of the guarantee, and the budget was raised. Its effect on a cluster's rate has not been timed.
