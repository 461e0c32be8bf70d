# K2148: A growth and a start ignored `memory.high`

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs. Files stood for the control group.

## How it showed

With `memory.high` at 256 MiB, a node grew to 512 MiB and started with that. The kernel would throttle it for good, since a sealed table gives nothing back.

## Cause

Only `memory.max` was read.

## Fix

The lower of the two counts, at every level. The start's check of the host also leaves out reserved huge pages, which the table cannot use.

## Test

`test_the_limit_at_which_the_group_is_throttled_counts_too`, and the test of free memory in `grower_test.cpp`. No test reserves huge pages.

## Cost

A node whose `memory.high` is below its needs now refuses to start.

## What was tried or left

Memory on NUMA nodes that the process may not use still counts as the host's.
