# K94: a scan over holes was silent

Status: fixed.

## Found by

The outside check of 0.5.1, on storage.

## How it showed

After five million keys were removed and writes had stopped, an empty node asked donor after donor for a snapshot, and gave each up because nothing moved.

## Cause

A chunk of the scan that met only holes wrote no block. With no writes there was no `omitted` block either, so the connection was silent for as long as the holes lasted. A backup and an export had the same silence.

## Fix

Such a chunk writes an empty block of entries, which every release loads. That is in the scanner, so it covers every kind of stream.

## Test

`Snapshot.EveryStepOverHolesWritesSomething`.

## Cost

Twelve bytes for each chunk of holes.

## Tries and wrong guesses

None.
