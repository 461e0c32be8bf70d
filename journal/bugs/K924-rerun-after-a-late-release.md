# K924: an import advised a rerun that undid acknowledged writes

Status: fixed.

## Found by

A model that tried to break the fixes of imports, before their release.

## How it showed

The voters were paused as an import reported. It failed with "Run this again to resume". The voters then released its name, and the rerun put every row again.

## Cause

The first fix of [K842](K842-imported-with-nothing-put.md) took a release with no answer for one that had failed.

## Fix

A run that has reported succeeds, and advises no rerun. K842 has another fix.

## Test

`test_an_outage_at_the_report_misleads_no_later_run`, with paused voters.

## Cost

None.

## Tries and wrong guesses

None.
