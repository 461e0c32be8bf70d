# K330: a recovered voter passes for the newest

Status: fixed.

## Found by

A second reading and staging of the fix of [K17](K17-recover-on-the-wrong-survivor.md), before its release.

## How it showed

A recovered voter ran, and its new cluster had not opened. `recover` on another survivor said that the first held more, and to recover that one instead. It said so by the recovery's epoch, whichever had more writes.
A second `recover` of a folder with 300 writes also printed that it had kept 302, in that epoch. The runbook compares that with the archive.

## Cause

A recovery's opening record outranks every log. It was left out only where a stopped folder is compared.

## Fix

Until its new cluster opens, such a voter reports that it holds nothing, so `recover` [asks for its folder](K329-empty-voter-passes-for-accounted.md). `recover` prints the end that it compared.

## Test

`test_a_voter_that_was_recovered_too_soon_passes_for_no_newer_than_it_is` failed before.

## Cost

None.

## Tries and wrong guesses

None.
