# K2128: an archive showed offsets, and the text `open` as 1852141679

Status: fixed.

## Found by

Three models that tested 0.9.0, one of them as a new user.

## How it showed

`changes --log ARCHIVE --from-time T` printed `patch "account:7" 16 1852141679` for a change of `state` to `open`. Nothing said that names were lacking.

## Cause

The reader skipped to its range, past the declarations. With no layout, it showed any eight bytes that could be an integer as one.

## Fix

Only an `INT` field is shown as a number. The archiver notes the layouts beside each segment, and a reader follows the log from the note before its range, so a late or pruned archive has names too. With no note it reads the archive from its start. If the layouts are still unknown, it shows bytes and warns.

## Test

`test_an_archive_names_fields_from_any_write_on_and_guesses_no_number` and `test_a_pruned_archive_still_names_fields` fail without the fix.

## Cost

Integers that 0.8.0 and earlier wrote are shown as bytes, with no `value_int64`, since nothing says that they are integers. The archiver writes one small file for each segment of 64 MiB at most.
An archive of 0.9.0, or of a warm site, has no notes, so a question reads all of it up to its range.

## Tries and wrong guesses

Having the archiver parse every write for declarations was dropped on paper. It would cost time at the peak rate, and miss those from before the archive began.
The notes need no new format: earlier releases ignore them, and nothing but names rests on them.
