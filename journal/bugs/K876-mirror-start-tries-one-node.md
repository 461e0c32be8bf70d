# K876: a mirror's start never tried another node

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

With the listed replica's exports taken, a mirror failed after 30 s beside five idle voters.

## Cause

Each try made a new scout, which chose the same replica.

## Fix

Nodes whose export has failed are asked last.

## Test

`Verdicts.AMirrorAsksAnotherNodeForItsSnapshot`.

## Cost

None.

## Tries and wrong guesses

None.
