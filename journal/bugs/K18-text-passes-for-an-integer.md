# K18: some text passes for an integer

Status: fixed.

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

500 million was approved under the limits `1000` padded with zeros, `1000` in UTF-16, and `1 000 000` in Windows-1252.

## Cause

Values have no type, so text is told from an int64 by its bytes, and only UTF-8 without zeros counted.

## Fix

Guards and sums now take only an `INT` of a declared [layout](../layouts.md), which is written only from decimal digits. Values that an earlier release stored must be audited and adopted first.

The fix of 0.8.0 was partial, and its proof that no more could be done assumed that guards must take raw bytes. An integer became a number within ±2^53, which the manual had only advised. Guards, `ADD`, `READINT`, `PUTINT`, `import` and every library refused anything beyond. That one comparison replaced the recognisers of UTF-8, Windows-1252 and UTF-16.

Bytes pass exactly if the last is 0x00 and the one before is under 0x20, or the last is 0xff and the one before is at least 0xe0, or they are 2^53 itself. So:

| Encoding | What still passes |
|---|---|
| A little-endian double | Those two bytes hold its sign and exponent. Zero passes, rightly. So do positive numbers up to 4.5 × 10^-308, and those from -9 × 10^307 down, with the NaNs that have their sign set. |
| A big-endian integer `n` | Those with `n mod 65536` among 0, 256 ... 7936, or among their complements: 64 in 65,536. Round amounts are overrepresented: 10^6 and 10^9 are refused, but 8 × 10^8 and 10^12 pass. |
| A big-endian double | Every round amount, since its mantissa ends in zeros. |
| Text padded with zeros | Up to six characters. |

**No rule can refuse the rest in a stored book.** Each of those is, byte for byte, an integer within the range: `1000` with four zeros is 808,464,433, and big-endian 4096 is 2^52. Every release has stored and logged `PUTINT` as the `PUT` of its bytes.
So two books, one with the right limit and one with the wrong, can be identical in table, log and backup, and a guard must accept the first.

**Nor can types for new values.** Take two programs. One packs the limit 808,464,433 into a record, as the manual has it, and the other pads `1000` with zeros. Both send the same `PUT`, and later the same guard.

| Who gives a field its type | What happens |
|---|---|
| The client declares an int64 at that offset | Both programs declare it, since both mean the field for a guard. Their requests are still equal. |
| Only `PUTINT`, `DEFAULTINT`, `PATCHINT` and `ADD`, which get decimal digits | Both programs are refused. A field that they typed was never at risk, so the rule adds nothing but that refusal. |
| The same, but bytes from before the upgrade, an import or an export count as typed | They must, or no stored limit would hold. The wrong ones among them pass as before. |

So a node can tell the two apart only if it is given the number in a second form, and a program that does so with `PUTINT` is safe today. What is left is to forbid packed records, which stops every right program that has them and mends no stored value. Layouts do that, and give those programs `PUTFIELDS` instead.

## Test

`test_wrong_writes_are_refused_whole_and_take_no_number` has every wrong limit and offset above, also in `MULTI`. `test_layout_races.py` has them beside a running `LAYOUT`.

## Cost

Programs must declare their layouts, and those that packed records must name their fields. [layouts.md](../layouts.md) has the instructions that this costs.

A program that kept larger numbers, such as times in nanoseconds, must use a coarser unit, or `PUT` and `EQUALS`. Stored values are untouched, and old logs replay as they did.
The benchmark's `fills` packed a balance above bit 40. It now starts at bit 36, and moves by less.

## Tries and wrong guesses

Refusing digits with zeros in front was weighed. No usual format pads there, and it would refuse round numbers such as 3 × 2^60.

The first fixes listed the encodings of text one by one, and could not cover doubles.

Requiring a guard to hold in both byte orders was weighed. It would refuse trades under right limits, such as 2^32.
