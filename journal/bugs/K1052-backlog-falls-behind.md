# K1052: a slow snapshot never became a mirror if its own keys were written

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

Other prefixes turned the log over while a snapshot travelled, and the mirror's own keys got small writes. After four exports, `follow` raised `Unavailable`.

## Cause

The backlog of K885 took one reply for each piece of the snapshot. A node replies as soon as 256 KiB of log has a write for it, so the backlog fell out of the log.

## Fix

The backlog follows the feed on a thread of its own.

## Test

`test_a_snapshot_that_outlasts_the_log_becomes_a_mirror_though_its_keys_are_written` fails without the fix.

## Cost

One thread during a second or later snapshot.

## Tries and wrong guesses

Gathering while the snapshot is silent needs no thread, but would still fall behind when it is the loading that is slow.
