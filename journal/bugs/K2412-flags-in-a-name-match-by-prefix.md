# K2412: Flags in a connection's name matched by prefix

Status: fixed.

It was in no release.

## Found by

A tester, which is a model that wrote none of the code.

## How it showed

The name `app+agestore` turned ages on, which added an element to each reply of a program that had worked with 0.9.0.

## Cause

Only the start of each flag was compared.

## Fix

`+ages`, `+explain` and `+maxage` must be whole, up to the next `+`. A mistyped limit, such as `+maxage:5`, `+maxage5` or `+max_age=5`, is still refused, since ignoring it would serve old reads. `+bytes` matches anywhere, as it did in 0.9.0.

## Test

`Commands.OnlyAWholeFlagInANameCounts`.

## Cost

None.
