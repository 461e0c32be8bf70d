# K1053: a mirror's memory doubled when its values changed size once

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

100,000 values grew from 1,000 to 1,020 bytes, and the mirror from 108 MB to 214 MB, against a promise of 142.

## Cause

Entries came from the heap, since K914. One thread loads the snapshot and another makes later entries, and glibc gives each its own arena. Even in one arena, the holes are too small for the larger entries.

## Fix

Entries lie in cells of eight sizes between two powers of two. The cells of one size form a `CellStack`. The top entry moves into each hole, and empty chunks go back to the system.

## Test

`test_a_mirror_keeps_to_its_memory_when_each_value_grows_a_little` measures 2,132 bytes for each key without the fix, and 1,232 with it. K914's unit test now counts mapped memory too, with the same bound.

## Cost

A removal, or a put that needs another size of cell, also copies one other entry. Each size that was ever used keeps one spare chunk, of about 64 KiB or a 64th of its stack. A feed of values looks each changed key up once more. The time was not measured.

## Tries and wrong guesses

The tester measured one arena at 161 MB, so loading on the keeper's thread would not be enough. `malloc_trim` cannot return holes that are smaller than a page.
