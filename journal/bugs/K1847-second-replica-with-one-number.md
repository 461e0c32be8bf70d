# K1847: A second plain replica with the same number ran unnoticed

Status: fixed.

## Found by

A model that used release 0.8.0 as an operator would.

## How it showed

Both served, and `status` showed one node whose address changed from one report to the next. Either could have stopped or fallen behind unseen.

## Cause

The directory keeps one report for each number. A node warns if it hears its own number, but replicas report only to the primary.

## Fix

Each node notes which runs of each plain replica report to it. Two that have both reported for a second are twins, which late frames of a restarted node cannot be. `NODES` gives their addresses, and `status` names them. Both go on serving, since their reads are right.

## Test

`test_status_names_a_second_replica_with_the_same_number` and `TwinsTest`.

## Cost

One look-up for each report.

## Tries and wrong guesses

None.
