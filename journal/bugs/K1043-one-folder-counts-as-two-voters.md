# K1043: one voter's folder counts as another's

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

`site lost`, given one folder that was fetched twice, listed 1 of 10 lost writes. `recover` took voter 2's folder as voter 3's, and dropped a write, if that folder had been recovered before or ran under voter 3's settings.

## Cause

`site lost` compared only paths. `recover` saved a promise that named no voter. A running node never compared its promise's voter with its own number, and overwrote it at its next save.

## Fix

`site lost` checks the voter that a folder names, and its id if it names none. `recover` keeps the voter. A node keeps it too until it is seated and current, and meanwhile reports `others_folder`. The roll call treats that as it does the same folder when stopped.

## Test

`test_mixed_up_folders.py`.

## Cost

None. The report keeps its size.

## Tries and wrong guesses

The tester proposed that such a node should report holding nothing. `recover` would then not see that it holds more than the survivor.
