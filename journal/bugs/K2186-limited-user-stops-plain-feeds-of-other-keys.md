# K2186: A limited login could stop plain feeds of other keys

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code.

## How it showed

A login declared and dropped a layout whose pattern was not UTF-8. A plain consumer of another prefix, with `IMPORTS`, could never pass that write.

## Cause

`IMPORTS` adds `tidecast:layouts` to every feed, and that value was then no text.

## Fix

That of [K2173](K2173-plain-feed-stops-at-an-accented-letter.md): the value comes as an array of its bytes. So logs that already hold such a pattern can be passed too.

## Test

`test_no_layout_that_was_dropped_stops_a_feed`.

## Cost

None beyond that of K2173.
