# K1047: over a long route, a drill that is listed first outvotes five live voters

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

With a round trip of 300 ms, `export` gave the data of a drill at the first address, and exited 0.

## Cause

`choose_server` gave the first server 2 s, and the later ones 250 ms.

## Fix

If those that were silent for 250 ms could change the outcome, they are asked again, and get 2 s.

## Test

`test_five_far_voters_outvote_a_drill_that_is_listed_first`.

## Cost

A command starts 2 s later if half or more of its servers are silent.

## Tries and wrong guesses

The tester proposed to scale the wait by what the first server took. That fails if the drill is near and the live cluster far, which the test also covers.
