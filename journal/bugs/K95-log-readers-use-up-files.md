# K95: Readers of the log ended a voter by using up its open files

Status: fixed.

## Found by

The outside check of 0.5.1, on bad input.

## How it showed

With a hard limit of 1,024 files and 32 client threads, about 460 slow `LOG` readers made the voter exit with `Too many open files`.

## Cause

512 files were kept back from connections, but each `LOG` also holds a segment open, and each `SNAPSHOT` or `EXPORT` a spool.

## Fix

Sockets and streams draw on one ration of files. A stream that gets none is refused with `ERR busy`.

## Test

`test_readers_of_the_log_leave_a_voter_its_open_files`.

## Cost

Near the limit on open files, a stream counts as a second connection.

## Tries and wrong guesses

None.
