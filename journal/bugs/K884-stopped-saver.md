# K884: a stopped saver hung another process's mirror

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

One program was frozen while it saved a mirror. Another with the same file had not returned from `close()` after 20 s.

## Cause

A saver waited for its turn in a blocking `flock`, which nothing could end. `save()` and a first open could hang in the same way.

## Fix

A saver tries the lock every 5 ms. It gives up with an error when its mirror is closed, or when the holder's draft has not grown for 10 s. The file stays as it was.

## Test

Both tests in `mirror_file_test.cpp` fail without the fix.

## Cost

A save fails if another saver of the same file takes over 10 s to sync. A mirror for checks tries again by itself.

## Tries and wrong guesses

None.
