# Named fields in the data tools

How do exports, imports, `changes` and an audit of old data use layouts, so that no tool is a way around them?

## The problem

Release 0.8.0 exported a record as base64, and imported any bytes under any key. With a padded "1000" as a limit, a guard approved 500 million, and nothing could find such a value once it was stored. An import was the easiest way to store one.

## Files

An export must give an empty cluster the same layouts and bytes, and a person's table must load as it stands. Both formats turn a row into the stored record while they check it, with the library that the primary uses. So digests, resuming and duplicates still work on bytes, and the import sends `PUTFIELDS`, which the primary judges again.

| Question | Choice | What was dropped, and why |
|---|---|---|
| Where do the layouts go? | In the first line, as the words of `LAYOUT`, and into the digest. | A row for `tidecast:layouts` would be raw bytes over that key, and would carry another cluster's sequence numbers. |
| How does a record that lacks an added field come back? | A layout that has grown is exported as two declarations. | With one, every field is required, and the short records are refused. |
| What are a CSV's columns? | One for each name of a field, whatever its layout. | One file for each layout breaks the rule of one import for each data set. JSON in a cell is of no use in a spreadsheet. |
| How is a `BYTES` cell written? | Text, or base64 after `base64:`. | If it were always base64, the word `open` would load as three other bytes. |
| May `value` hold a number? | In a person's file, if the layout has a field of that name. Never in an export. | An old export's text "1000" would become other bytes than were exported. |
| Which version is an export without layouts? | Still 3. | Version 4 would only stop older tools from reading it. |

An `INT` is below 2^53, so JSON readers keep it. A spreadsheet keeps only 15 digits, and saves a longer number with an exponent, which is refused, or with a last digit of 0, which looks right.
Exports put `'` before such numbers. Refusing each long number that ends in 0 would refuse a tenth of all times in microseconds, so a file is refused only if all of its long numbers do. A file in which only some rows passed through a spreadsheet is not caught.

A CSV and a JSON Lines file with fields were saved again in 85 of the ways that people and spreadsheets do. No variant loaded a wrong value. Separators in numbers, `1500000.0`, titles and rows of totals are refused with the line and the cause.

## Which layout was a write made under?

Today's layouts say nothing of a write from before a declaration or a drop, and naming that write by them would be a guess. Each layout holds the number since which it has been active, so `changes` uses the present ones only after that number, and follows the entry through the log from there. If it passes over records that might have changed the entry, it forgets what it knew, and prints bytes.
A site that has yielded serves no reads, so `site lost` asks the promoted one, whose layouts hold for the lost writes if they are older than the promotion.

## Suspects

An audit that cries wolf is ignored, and every number from 48 to 57 is also a padded digit. So a reading of one or two digits counts only beside a longer one in the same field, or if the field has nothing else. It is listed either way.
Two int32s are suspected if the lower half is under 2^20, which one honest number in 2,000 above 2^32 is too, or if only that half is round. Of 100,000 random numbers of every size, the test allows 50 to be suspects.

Adopting does not run this audit. It would need the admin role and the whole table in the tool's memory, and a suspect may be right.

## Cost

500,000 records of 64 bytes were loaded into a lab of five nodes, with the tool and the lab on four cores. Other builds kept the machine's load near 100, so the tool's CPU time says more than the wall time. Each cell gives the range of three alternating runs, in seconds.

| | Import CSV: CPU | Wall | Export CSV: CPU | Wall | Export JSON Lines: CPU | Wall |
|---|---|---|---|---|---|---|
| 0.8.0, base64 | 0.87-0.91 | 1.70-2.09 | 0.48-0.50 | 0.43-0.47 | 0.46-0.47 | 0.46-0.58 |
| Now, base64 | 0.93-0.95 | 1.78-2.49 | 0.49-0.57 | 0.49-0.50 | 0.52-0.58 | 0.46-0.55 |
| Now, four named fields | 1.68-1.74 | 2.52-3.38 | 0.73-0.77 | 0.53-0.66 | 0.66-0.76 | 0.52-0.71 |

Named fields nearly double an import's CPU time. Each record is made twice, once to check the file and once to send it, and is then taken apart into words again. The CSV export shrinks from 52 to 32 MiB. `layout check` of those records took 0.36 to 0.38 s of CPU.
