# K2133: A slow disk made a witness forget in a mere crash

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

With syncs of 1.5 s, a replica served a limit of 0 for 700 ms and then crashed. It next followed voters with old folders, served 1000, and `status` had no warning.

## Cause

One thread wrote and synced the witness's file, so no mark reached the file during a sync.

## Fix

A second thread writes the mark every 10 ms into a third slot, and never syncs. A start takes that mark if it is later. The two synced slots keep their places and their meaning, so 0.9.0 reads the file as before, and no new format is needed.

## Test

`test_a_witness_whose_disk_is_slow_forgets_nothing_in_a_crash` requires that the file's mark moves while a sync hangs. The unit test that flips every bit now covers three slots.

## Cost

One more sleeping thread on a plain replica, and one more block. There are as many writes as before, plus one in 100 ms.

## What was tried or left

Writing on into the slot that is being synced would leave both slots open to a tear. A disk that holds up even a write into the page cache still delays the mark, and is reported after 2 s.
