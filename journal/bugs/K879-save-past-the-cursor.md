# K879: after Ctrl-C and a save, a Python feed could never resume

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

A consumer got Ctrl-C, stored its cursor and saved its mirror. Each restart then failed with `bad_cursor`.

## Cause

The C call had applied a write when the handler's exception took the place of its result, so the file was one write past the cursor. Java could be interrupted in the same way while it enlarged its buffer.

## Fix

A feed's mirror knows what its last write replaced. Python saves with the number that the program has taken, and the save leaves a later write out. Java no longer looks for an interrupt once it has taken a write.

## Test

`test_a_save_leaves_out_the_write_that_an_interrupted_feed_did_not_give`. Java's change has no test of its own.

## Cost

One more turn at the mirror's lock for each reply.

## Tries and wrong guesses

Refusing that save would have kept a file that the log may no longer reach.
