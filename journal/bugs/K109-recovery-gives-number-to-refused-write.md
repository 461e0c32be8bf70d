# K109: after `recover`, an acknowledged number can name another write

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

A primary that was cut off logged write 2, which never committed. The others acknowledged another write 2, and then lost their disks. After `recover`
on the survivor, `READAFTER 2` served a state without the acknowledged write.

## Cause

A new primary uses the numbers of uncommitted writes again, and `recover` keeps the survivor's whole log under its own numbers.

## Fix

It stays open, because the folder cannot tell. A record carries the commit mark from before itself, so the last record of every log is uncommitted as
far as that log shows. A survivor that crashed just after its last write was acknowledged has the same bytes as one that crashed with that write
unsent.

One of the two must get a wrong answer. Discarding the numbers after the last mark would, in every ordinary recovery, tell the last writer that a
write which was kept is lost. A mark that is saved when the log is idle would narrow that, and not close it. The guide states the case.

## Test

`test_a_number_that_the_survivor_and_the_lost_voters_gave_to_two_writes_is_refused` is expected to fail.

## Cost

None.

## Tries and wrong guesses

No code was tried. Both designs were worked out on paper only.
