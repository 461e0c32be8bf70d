# K610: a slow find was refused as `no_pattern`

Status: fixed.

## Found by

[The outside check](../outside-check-of-groups.md), which asked the Python client for a group with 75 MiB of values.

## How it showed

One node of six had the pattern. The find failed after 60 ms with `no_pattern`, while the local reader gave both pages. A short pause of that node did the same, in the Python and C libraries.

## Cause

A read gives each node 50 ms, and its last try a longer wait. That try went to a node without the pattern, whose answer was then the only one.

## Fix

If the last hope lacks the pattern, the client asks the nodes that gave no answer again, with the longer wait. If one stays silent, and has never said that it lacks the pattern, the reason is `unreachable`.

## Test

`test_the_one_node_with_the_pattern_may_be_slow_and_is_missed_when_gone` failed in both libraries without the fix.

## Cost

A misspelt pattern gives `unreachable` while any of the client's nodes is down.
