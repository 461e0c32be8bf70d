# K73: `restore` took an empty `--log`, an unfinished backup, and too little `--memory`

Status: fixed.

## Found by

The outside checks of 0.5.1, on the data tools and on leads in the clients and tools.

## How it showed

With `--log ""` it ignored `--until-time`, and kept 1 of 100 writes. A backup that was killed while it waited for its acknowledgement passed
`inspect`, and brought back a write that was never acknowledged. `--memory` of 9.9 MB was taken for 14.1 MB, and no new client could then write.

## Cause

An empty path meant none. The backup's trailer was optional in every version. The size was judged by whether the load failed, and a table has 4 MiB of
slack.

## Fix

Every command refuses an empty file or folder name, in one place. A backup of version 2 or later must have its trailer. The contents must fit the
`memory`, and a smaller one must also leave the room that is kept for clients' names. The message gives the least that does.

## Test

`test_an_empty_path_is_not_taken_for_none`, `RebuildTest.RefusesADamagedBackup` and `RebuildTest.RefusesAMemoryWithNoRoomForTheBook`.

## Cost

The bare reply to `SNAPSHOT` no longer passes for a backup.

## Tries and wrong guesses

The guide first said that `restore` always names the least `--memory` that has room. An outside check showed that it does so only if the contents nearly
fit. With much less, the load stops early and asks for more.
