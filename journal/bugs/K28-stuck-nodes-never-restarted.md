# K28: Some nodes that could do nothing were never restarted

## Found by

The project's own documents, and the outside check of 0.5.1, on operations.

## How it showed

A replica whose clock ran back by minutes refused reads for that long, and went on feeding the watchdog. A stuck voter with network A down said that no other node served, while four did over B. A voter whose whole process is frozen stays so.

## Cause

The node's thread still answered the steward while it waited for its clock. A beacon carried one catch-up address. A voter turns systemd's timer off, and pulls the trigger itself.

## Fix

The steward counts a clock that reads earlier than before as no pulse, so the rules for a stuck node apply: a replica is restarted, and a voter only while others serve.

**A frozen voter is still not restarted.** No thread of its own runs, and systemd's timer cannot ask whether the others serve. A timer of any length would cost three seats when three voters freeze, and the cluster would then wait for all five. It takes a watcher outside the process.

## Test

`testing/cluster/test_watchdog.py`. The test of the clock fails without the fix. That of the frozen voter is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
