# K1901: Python's `recent` clamped an age that made no sense

Status: fixed.

## Found by

A tester, which is a model, by giving each new clause odd arguments.

## How it showed

It was in no release. With an infinite age, the guard passed any time since 1970. With NaN or a negative age, it failed every write, or under `IF` skipped with no error. RESP and C refuse a negative age.

## Cause

The age was converted as a timeout is, which is clamped to between 0 and 95 years.

## Fix

Any age outside that range raises `ValueError`.

## Test

`test_python_takes_no_age_that_it_would_have_to_change`, which failed before.

## Cost

None.

## Tries and wrong guesses

`None` had been refused already, for the same reason.
