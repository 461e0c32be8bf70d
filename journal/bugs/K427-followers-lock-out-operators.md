# K427: Followers of the log took the places of an operator's commands

Status: fixed.

## Found by

A trial of 0.6.0 with many consumers.

## How it showed

With 16 runs of `changes --follow` on a voter, `handover`, `capacity`, `backup` and `export` failed there with `ERR busy`.

## Cause

Each `LOG FOLLOW` held one of a client thread's 16 places for commands that block, for as long as it ran.

## Fix

[`CHANGES`](../change-feed.md) takes no such place. `EXPORT`, with which every mirror begins, could have taken all of a node's snapshots in the same way. It now leaves two for an admin's exports, and two more for backups.
Without passwords a mirror can be an admin too, so `export --prefix` then asks for a whole snapshot and filters that.

## Test

`test_followers_of_the_log_leave_an_operator_every_command` fails on 0.6.0. `StalledExportsLeaveAnOperatorItsCommands` and `test_mirrors_without_passwords_leave_an_operator_an_export` cover exports.

## Cost

A node writes up to 12 snapshots for clients at once, where it wrote 8. The first fix took the four reserved places out of the 8, which halved the exports that 0.6.0 allowed.

## Tries and wrong guesses

Limiting by role alone would not do, since without passwords every local consumer is an admin.
