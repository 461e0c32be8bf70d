# K1941: an earlier release changed an upgraded folder before it refused it

Status: fixed.

## Found by

Found by a tester, which is a model. It started the earlier release on a voter whose log had no write after `upgrade finish`.

## How it showed

The voter exited, as it should. But it had saved the promise again and replaced the spare segments, and a save drops the fields that a release does not know. The made-up next release has none, so it lost nothing.

## Cause

The start met the gate only when it built the node's log, after it had settled the folder. The existing test wrote a record of a new kind first, which the replay refuses earlier.

## Fix

Recovery checks the gate at the log's end, before it changes any file.

## Test

`test_this_release_leaves_a_folder_alone_whose_log_ends_with_the_upgrade`.

## Cost

None.

## Tries and wrong guesses

None.
