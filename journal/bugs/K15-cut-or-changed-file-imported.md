# K15: a changed export, or a file cut inside its last row, was imported as done

Status: open.

## Found by

The project's own documents.

## How it showed

One flipped bit in an export turned 10000000 into 90000000. Another program's CSV file that ended inside `9500000` stored 950, even with `--rows`.

## Cause

An export stated only its number of rows. Other files state nothing.

## Fix

An export's first line has a digest: the sum of a hash of each row, so that sorted or joined exports still pass. `import` reads such a file through
before it writes, and checks a pipe before `done`. `--rows` marks an export as edited, and replaces the check.

Another program's file that ends inside a line is refused if it looks cut, with the cause: it comes from a pipe, or its size is a multiple of 512 bytes, which is what an interrupted copy, a full disk or an unflushed buffer usually leaves.
So is one that ends in zero bytes, as a copy does that set its size first. An outside check found that the zeros passed for the rest of the last value.

Any other cut stays open. RFC 4180 lets the last row go without a line end, and typed files often do. The file that ends in `exposure:7,950` must be imported
if it is whole, and must be refused if it was cut from `exposure:7,9500000`. The two are the same bytes with the same number of rows, and nothing else reaches `import`, which warns of such a row.
In JSON Lines a cut row never parses. A file of either format that was cut at a line's end is found only by `--rows`.

## Test

`Rows.AnExportWithAnyByteChangedFailsOrGivesItsRows` and `test_an_export_with_a_changed_byte_is_never_done`.
`Rows.AFileThatEndsInsideALineIsRefusedOnlyAtASectorsEnd` and `Rows.APipeThatEndsInsideARowIsRefused`.
`Rows.AnotherProgramsFileCutInsideItsLastRowFails` is expected to fail.

## Cost

`export` scans its table twice, and `import` parses an export twice. An edited export now needs the `--rows` that the guide asks for, even if it has
as many rows as before. One whole file in 512 that has no last line end needs one added.

## Tries and wrong guesses

Refusing every last row with no line end, unless a flag is given, would close more. It was dropped on paper: it turns away ordinary typed files, and the flag would soon be in every script.
