# K1222: a repeated or lost reply to `EXPORT` gave a mirror wrong values

Status: fixed.

## Found by

A tester, which is a model, with a faulty proxy in front of real nodes.

## How it showed

A mirror served an old value, or took 26 keys for absent, and `export --prefix` wrote such a file and succeeded.

## Cause

[K180](K180-libraries-trusted-odd-replies.md)'s tags cannot cover a run of replies, and the steps of an export had no checksum, so any selection of them parsed.

## Fix

The last reply has a checksum of all the steps, in an idle step's number. A mirror that finds another starts again, and the command fails. By reading, `SNAPSHOT`'s run is covered by the snapshot's own checks, and each `CHANGES` has a tag.

## Test

`test_an_export_fails_if_its_steps_are_not_those_that_the_node_sent`.

## Cost

Two hashes for each exported key at each end, and for each key of a mirror's file as it loads. This was not timed.

## Tries and wrong guesses

A new kind of step would have stopped the mirrors of 0.7.0, which pass over an idle one.
