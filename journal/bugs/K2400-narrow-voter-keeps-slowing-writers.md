# K2400: one standby behind a narrow link kept slowing all writers

Status: fixed.

## Found by

A model that tested the first change for [K2149](K2149-standby-never-loads-at-a-high-rate.md). No release has it.

## How it showed

With a link of 2 MB/s to one standby, beside 3 MB/s of writes, writers got about two fifths of their rate for minutes. 0.9.0 left them 99%.

## Cause

Any voter that kept losing ground got room. One that cannot keep up with the load gains while it has room, falls behind again, and so gets room for good.

## Fix

Outside an overload, a voter gets room only while it loads a snapshot, and only if its link has not been full and its known speed of applying is above the load. It says that it is loading in a spare bit of its report, which 0.9.0 leaves at zero and only compares.

## Test

`LaggingVoter.GetsNoRoomUnlessItIsLoading` and `GetsNoRoomIfItCouldNotKeepUpAfterwards`, which were not run against the earlier rule. In the tester's script no room was made in 120 s, with the standby wiped or not, and writers had 96% of their rate on a crowded machine.

## Cost

None beyond 0.9.0: such a standby refuses reads until the load falls.
