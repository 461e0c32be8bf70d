# K15: a changed export, or a file cut inside its last row, was imported as done

## Found by

The project's own documents.

## How it showed

One flipped bit in an export turned 10000000 into 90000000. Another program's CSV file that ended inside `9500000` stored 950, even with `--rows`.

## Cause

An export stated only its number of rows. Other files state nothing.

## Fix

An export's first line has a digest: the sum of a hash of each row, so that sorted or joined exports still pass. `import` reads such a file through
before it writes, and checks a pipe before `done`. `--rows` marks an export as edited, and replaces the check.

The cut row of another program's file stays open, because **no fix keeps the promise that CSV follows RFC 4180**. That lets the last row go without a line end. So the file that ends in `exposure:7,950` must be imported
if it is whole, and must be refused if it was cut from `exposure:7,9500000`. The two are the same bytes with the same number of rows, and nothing else reaches `import`.
Refusing both would turn away valid files that 0.5.1 took. `import` warns of such a row. In JSON Lines a cut row never parses.

## Test

`Rows.AnExportWithAnyByteChangedFailsOrGivesItsRows` and `test_an_export_with_a_changed_byte_is_never_done`.
`Rows.AnotherProgramsFileCutInsideItsLastRowFails` is expected to fail.

## Cost

`export` scans its table twice, and `import` parses an export twice. An edited export now needs the `--rows` that the guide asks for, even if it has
as many rows as before.

## Tries and wrong guesses

None.
