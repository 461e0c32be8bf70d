# K944: a Python client learned nothing from its open mirror or feed

Status: fixed.

## Found by

A tester, which is a model, while trying to break earlier fixes.

## How it showed

After a switch, a write ended in `Unavailable` while the client's mirror read from the new voters. After a promotion, the thawed old site acknowledged a write, which was thus lost, though the client's mirror already showed the new site.

## Cause

Python's roster and the C library's were exchanged only when a feed was opened, or when Python's own binding changed.

## Fix

`Roster.catch_up` takes the C roster's news before each choice of a node, and in the check that every result passes. A forked child does not ask its parent's C client.

## Test

Both tests of `test_python_learns_from_mirror.py`.

## Cost

A client that has opened a feed or a mirror makes about two more calls of the C library for each request over the network. Their time was not measured.

## Tries and wrong guesses

A check of the roster's version would be cheaper, but needs another function in the C interface. It was not tried.
