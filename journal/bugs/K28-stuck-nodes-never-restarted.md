# K28: Some nodes that could do nothing were never restarted

## Found by

The project's own documents, and the outside check of 0.5.1, on operations.

## How it showed

A replica whose clock ran back by minutes refused reads for that long, and went on feeding the watchdog. A stuck voter with network A down said that no other node served, while four did over B. A voter whose whole process is frozen stays so.

## Cause

The node's thread still answered the steward while it waited for its clock. A beacon carried one catch-up address. A voter turns systemd's timer off, and pulls the trigger itself.

## Fix

The steward counts a clock that reads earlier than before as no pulse, so the rules for a stuck node apply: a replica is restarted, and a voter only while others serve.
A beacon carries both catch-up addresses, and a stuck voter asks at each.

**A frozen voter is still not restarted.** No thread of its own runs, and systemd's timer cannot ask whether the others serve. A timer of any length would cost three seats when three voters freeze, and the cluster would then wait for all five. It takes a watcher outside the process.

## Test

`testing/cluster/test_watchdog.py`. The tests of the clock and of network A fail without the fixes. That of the frozen voter is expected to fail.

## Cost

A beacon's head grows by 24 bytes, within its padding.

## Tries and wrong guesses

None.
