# Text is not a number

## The problem

Values have no types. A limit imported as `10000000` is eight digits, and as a little-endian int64 those are
3,472,328,296,227,680,305. The example risk check approved 999,999,999,999,999 under that limit, and `ADD -1` turned the value into
`00000000`. Shorter text failed with `range`, so the mistake showed only for limits of eight digits or more.

## Options

| Option | Verdict |
|---|---|
| Parse digits as a number | No. `ADD` would change a value's length, and `1,000,000` and `unlimited` would still be misread. |
| A type on each value | No. Records mix text and numbers at different offsets, and every stored value would need one. |
| Refuse eight digits | Too narrow, for the same two examples. |
| Refuse eight printable ASCII bytes | Refuses 1 int64 in 2,168. It misses a spreadsheet's `1 000 000` with no-break spaces, and `1000000€`. |
| **Refuse eight bytes of UTF-8 without control characters** | Chosen. It refuses 1 int64 in 358, all beyond -7.9 × 10^17 and 6.4 × 10^17. |

The two shares are exact counts of byte patterns. The last byte of any realistic amount is 0x00 or 0xff, and neither is text, so the
usual cost is two shifts and a comparison. A time in nanoseconds since 1970 is safe until 2043, when its last byte becomes a space.

A sum that would be text is refused too. Otherwise a counter could reach a value from which no `ADD` could move it.

## What was not expected

`tidecast import` itself relied on the fault. It compared eight characters of its marker with `ATLEAST` and `ATMOST`, because no guard
compared bytes. Users may have done the same for a state or a tag, so the rule needed a replacement: `EQUALS`. The torture's `ADD`s on
random bytes also meet the rule, so its model has it.

The mistake was easy to make because the right thing was hard: from `redis-cli` a number had to be typed as eight escapes.
`PUTINT`, `DEFAULTINT` and `PATCHINT` become plain puts and patches in the client's thread, and `READINT` decodes there, so the log and the table know
nothing of them.

## What it does not catch

Text padded with zero bytes, big-endian integers, doubles, and an offset that is simply wrong. Of UTF-16 and 8-bit code pages it catches only amounts, which lowers the safe range to ±2^53 ([K18](bugs/K18-text-passes-for-an-integer.md)).
