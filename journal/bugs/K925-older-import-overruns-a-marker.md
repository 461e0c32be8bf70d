# K925: the `import` of 0.7.0 took a newer unfinished import for none

Status: fixed.

## Found by

A model that tried to break the fixes of imports, before their release.

## How it showed

Run from a host that was not upgraded, it began at the first row and undid a later write.

## Cause

The first fix of [K839](K839-rerun-of-a-restart.md) added a field to the marker, and every release took a marker that it could not read for none.

## Fix

The marker has its old form, with the new fact in the run's id. `import` now refuses an unfinished marker that it cannot read.

## Test

`test_the_marker_keeps_the_form_that_older_releases_need_and_no_other_is_overrun`.

## Cost

None.

## Tries and wrong guesses

None.
