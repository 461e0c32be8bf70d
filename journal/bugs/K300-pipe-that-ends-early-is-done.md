# K300: a pipe that ended early was imported as done

Status: fixed.

## Found by

A review of what the known issues of 0.6.0 left out.

## How it showed

Another program's rows were piped into `import`, and ended early at a line's end. The import was marked `done` with no warning, so the keys that never came passed for absent.

## Cause

A pipe's reader sees the same end whether its writer finished or died. Only an export states its length, and `--rows` was optional.

## Fix

A pipe that is no export is refused without `--rows`, before anything is written. One that then falls short stays unfinished, so [missing keys are refused](K299-half-done-import-approves.md). `--check` stores nothing, and needs no count.

## Test

`test_a_pipe_needs_its_number_of_rows_and_a_doubtful_file_stores_nothing`.

## Cost

Scripts that pipe other programs' rows must count them, or save them as a file.

## Tries and wrong guesses

None. A shell's `pipefail` is no substitute, since it reports the failure after the import has been marked `done`.
