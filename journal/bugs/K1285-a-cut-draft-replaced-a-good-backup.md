# K1285: a backup, an export or a mirror's save whose draft was cut replaced the good file

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K1230](K1230-cut-checkpoint-regains-its-size.md).

## How it showed

Another program emptied `FILE.partial-XXXXXX` during `backup --force`. The command succeeded, and the earlier backup was replaced by a file that began with zeros. Whatever read that file refused it.

## Cause

The next write went on at its old offset, which left a hole and gave the file its size back. The stream was checked only on its way in.

## Fix

Both kinds of draft are written by `Appender`. It appends, so a file that was cut stays short, and it compares the size before the rename and after it. An archiver's backup after a gap is such a file too.
A cut just after the first comparison fails the command, but has replaced the old file. That is no worse than a cut of the new file a moment later.

## Test

`OutputFile.OneWhoseDraftWasCutReplacesNothing` and `MirrorFile.ASaveWhoseDraftWasCutReplacesNothing`.

## Cost

Two system calls for each file.

## Tries and wrong guesses

A file without a name, from `O_TMPFILE`, could not be cut at all. But NFS and FAT lack it, and backups go to both. Reading the file back would also find a draft that was overwritten in place, but doubles the time, and the same can happen to the finished file.
