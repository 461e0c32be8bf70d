# K1482: `import --restart` guessed how an older import was begun

Status: fixed.

## Found by

A model that read 0.8.0. A test then staged it, with the marker that 0.7.0 writes.

## How it showed

With an odd run in the marker, `--restart` resumed, and did not put the first rows again. With an even one it started over, even if the stopped import had come from that same command, which undoes later writes as in [K839](K839-rerun-of-a-restart.md).

## Cause

Release 0.8.0 kept that fact in the lowest bit of the run. In a marker of 0.7.0 that bit is random, and the two releases' markers look alike.

## Fix

The marker says `restart=yes` or `restart=no`. If it says neither, `--restart` is refused, and the message names both ways on: to resume without it, or `--replace RUN`.

## Test

`test_restart_does_not_guess_how_an_earlier_release_began_its_import`, with an odd and an even run.

## Cost

Each write of an import is 11 bytes longer. The tool of 0.8.0 refuses to resume an import that this release began.

## Tries and wrong guesses

None.
