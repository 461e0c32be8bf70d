# K28: Some nodes that could do nothing were never restarted

Status: open.

## Found by

The project's own documents, and the outside check of 0.5.1, on operations.

## How it showed

A replica whose clock ran back by minutes refused reads for that long, and went on feeding the watchdog. A stuck voter with network A down said that no other node served, while four did over B. A voter whose whole process is frozen stays so.

## Cause

The node's thread still answered the steward while it waited for its clock. A beacon carried one catch-up address. A voter turns systemd's timer off, and pulls the trigger itself.

## Fix

The steward counts a clock that reads earlier than before as no pulse, so the rules for a stuck node apply: a replica is restarted, and a voter only while others serve.
A beacon carries both catch-up addresses, and a stuck voter asks at each.

A voter with a watchdog forks a sentry before any thread starts. Each tick, the steward tells it whom to ask, and with which keys. If the voter uses no CPU for the watchdog's time, and another voter serves,
the sentry asks systemd for the restart. The unit has `NotifyAccess=all` for that.

A sentry has the kernel send it `SIGCONT` every tick, so it outlasts a `SIGSTOP` of the whole unit. It restarts a voter that has heard no other without asking, since that voter has not joined.

**What remains.** The sentry is in the unit, so it freezes with the voter under `systemctl freeze`. A sentry in a unit of its own is left to try.
A sentry that is killed is not replaced, since a process with threads cannot fork one safely. The voter logs that.

## Test

`testing/cluster/test_watchdog.py`. The tests of the clock, of network A and of the frozen voter fail without the fixes.
That of a voter which is stopped with its sentry was expected to fail, and now passes. One whose sentry no signal can thaw is expected to fail.
Under systemd 252, a small program that does as the voter and its sentry do was restarted with `NotifyAccess=all`, and not with `main`.

## Cost

A beacon's head grows by 24 bytes, within its padding. A voter under systemd has a second, idle process.

## Tries and wrong guesses

- systemd's own timer cannot ask whether the others serve. A timer of any length would cost three seats when three voters freeze, and the cluster would then wait for all five.
- The first design had the sentry count the steward's missing pulses. But the steward can wait on a hung disk during a reload while the node works, and then the others may serve only thanks to this voter.
  The process's CPU clock stands still only if no thread runs.
- A sentry in a unit of its own was not built. systemd's makers treat a watchdog that fires on a frozen unit as [their bug](https://github.com/systemd/systemd/issues/38517), since it left the unit unable to thaw or start, and [systemd 257 refuses](https://github.com/systemd/systemd/issues/37569) to restart one.
  So such a sentry would need the right to thaw the unit, and would undo what an operator has ordered.
- The sentry first read the key file for each question. The outside check of this fix moved that file away, and the voter stayed frozen.
