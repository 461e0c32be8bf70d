# K2174: A primary with a wrong date failed every `RECENT`, and stayed

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

With the primary's date 300 ms ahead, none of 333 reservations passed in 40 s. No handover followed, and neither `status` nor an alert said anything.

## Cause

Each voter judged its date at every beacon, and threw the result away.

## Fix

A date that fewer than two other voters share is a handicap, so the primary gives way after 3 s to a voter whose date they do. Each voter judges all five by the dates in their echoes, so no frame changes, and standbys of 0.9.0 will do. A voter whose date has been unfit for 3 s also reports a trouble and `date_disputed`, which has an alert. That covers standbys, and dates on which no majority agrees.

## Test

`WrongDate` in the simulator, and `test_a_primary_whose_date_the_others_dispute_gives_way_and_is_named`. The simulator's calendar runs 2,000 times too fast for dates to agree, so its voters tell their dates only in scenarios that ask for a true calendar.

## Cost

About 30 comparisons at each beacon. `RECENT` still fails for the 3 s before the handover.
