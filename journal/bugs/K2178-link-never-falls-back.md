# K2178: A reader that was opened through a symbolic link never fell back

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

With its node paused, it served none of 40 reads.

## Cause

It looked for `TABLE.origin` beside the link, although it looked for the socket beside the file.

## Fix

Both follow links through one function, at each look.

## Test

`FallbackTest.ItFindsTheOriginThroughASymbolicLink` fails without the fix.

## Cost

One more system call ten times a second, on the reader's own thread.
