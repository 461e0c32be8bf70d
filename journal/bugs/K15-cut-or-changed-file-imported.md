# K15: a changed export, or a file cut inside its last row, was imported as done

Status: fixed.

## Found by

The project's own documents.

## How it showed

One flipped bit in an export turned 10000000 into 90000000. Another program's CSV file that ended inside `9500000` stored 950, even with `--rows`.

## Cause

An export stated only its number of rows. Other files state nothing.

## Fix

An export's first line has a digest: the sum of a hash of each row, so that sorted or joined exports still pass. `import` reads such a file through
before it writes, and checks a pipe before `done`. `--rows` marks an export as edited, and replaces the check.

Any other input counts as whole only on its producer's word, which is `--rows` or `--bytes`. The file that ends in `exposure:7,950` is the same bytes whether it is whole or was cut from `exposure:7,9500000`, so the word has to come from outside.
A count proves that nothing was cut if the last row has its line end, or is JSON, of which no part parses. Otherwise only the size does. `import --check` applies the same rule.
Input that ends in zero bytes is refused whatever its size, since a copy that set its size first leaves that.

## Test

`Rows.AnExportWithAnyByteChangedFailsOrGivesItsRows` and `test_an_export_with_a_changed_byte_is_never_done`.
`Rows.AnotherProgramsFileCutAtAnyByteFailsOrGivesAllItsRows`, `Rows.AnotherProgramsFileNeedsItsLengthAndTheAdvisedOptionIsEnough` and `Rows.APipeThatEndsInsideARowIsRefused`.

## Cost

`export` scans its table twice, and `import` parses an export twice. An edited export needs `--rows`, even if it has as many rows as before.
Every script that imports another program's file needs one more option. An operator who copies the number from the refusal without checking it gains nothing, which no tool can prevent.

## Tries and wrong guesses

Releases 0.6.0 and 0.7.0 guessed: they refused a last line with no line end if it came from a pipe, or if the file's size was a multiple of 512 bytes. That missed every other cut, and refused one whole file in 512.
A flag that says "it is whole" was dropped on paper, since it would soon be in every script. A number cannot be left in a script in that way.
A digest option was left out. A size finds every cut, and `sha256sum -c` already finds other damage.
