# K1680: a checkpoint that fitted was given up for the room that it reserved ahead

Status: fixed.

## Found by

A tester, which is a model, by asking what a reservation ahead of the stream does on a disk with no room to spare.

## How it showed

It was in no release. In a unit test, a stream of 15 MiB was refused under a quota of 15.25 MiB. No data was lost, and no answer was wrong. It was not staged on a running voter.

By the code, it needs a voter that could not hold the room for its next checkpoint, and whose free room exceeds the stream by less than an eighth, or 64 MiB. Each new try would fail in the same way, so its log could not be trimmed.

## Cause

A checkpoint reserves an eighth of its stream ahead, up to the table's size. But a table of small entries is several times the size of its stream, and a refusal of the room ahead counted as a refusal of the stream.

## Fix

After one refusal, that checkpoint reserves only what it is about to write.

## Test

`CheckpointRoom.NeedBeNoMoreThanItsStreamsWhateverWasExpected`.

## Cost

One more reservation fails on a full disk. Other checkpoints do the same work as before.

## Tries and wrong guesses

An error on the writing thread lasts, so a retry after `wal::Blocked` looked as if it could never end. But only the reservation throws that, and it does so before any byte is appended.
