# K147: silent replicas made a client wait out a silent primary

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

The primary and six replicas went silent together. A Python write took the whole `silence`, though a new primary already served.

## Cause

Witnesses were tried in the order of `servers`, and each silent one paused all asking for 200 ms. C++ had the same order.

## Fix

Only voters are asked, until all of them have failed in a row. Most of them must run for there to be a successor.

## Test

`Cluster.VotersAreAskedAboutASilentPrimaryBeforeReplicas` and `test_voters_are_asked_about_a_silent_primary_before_replicas`.

## Cost

The questions about a slow primary go to the voters, and no longer to replicas too.

## Tries and wrong guesses

None.
