# K2442: a drop that a primary of 0.9.0 began can stay pending on a full table

Status: open.

## Found by

A model that tested the fix of K2401 on a cluster of both releases.

## How it shows

A primary of 0.9.0 makes the layout pending, and dies. Its successor runs this release, and answers the resent drop with `FULL`. The layout stays pending until the drop is sent again with room.

## Cause

This release's first step of a drop takes the room for its mark, and 0.9.0's does not.

## What is left to try

There was no time for an attempt. The last step could take that room from what is kept for an admin's kill switch.

## Test

None in the repository, since it needs 0.9.0's program. The tester's script showed it in two runs of two.
