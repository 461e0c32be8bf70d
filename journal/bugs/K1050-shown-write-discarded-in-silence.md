# K1050: a write that a feed or a mirror had shown was discarded in silence

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

A client's mirror or feed showed a write, which a promotion then discarded. The client wrote, or read its restarted mirror. Its next read was served the older value, with no `discarded`.

## Cause

Feeds and mirrors raised only the client's highest number, and any number of the promoted site covered that.

## Fix

This is K1000, which was found by reading and fixed while the tester was showing it on real sites. It needed no further change.

## Test

`test_a_client_is_told_when_what_it_was_shown_is_discarded`, in Python and C. It is made from the tester's script, which failed before K1000's fix.

## Cost

None beyond K1000's.

## Tries and wrong guesses

None.
