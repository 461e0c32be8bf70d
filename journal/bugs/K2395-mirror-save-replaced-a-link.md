# K2395: A mirror's save replaced a symbolic link

Status: fixed.

## Found by

A model that tested the client libraries, by reading. It was then staged in a unit test.

## How it showed

A mirror loaded its file through a link, and its first save put a plain file in the link's place. The link's target then stayed old for good.

## Cause

`save_mirror` renamed its draft over the name that it was given.

## Fix

It follows the links first, so the draft and the lock lie beside the target.

## Test

`MirrorFile.ASaveGoesThroughASymbolicLink`.

## Cost

The target's folder must be writable.
