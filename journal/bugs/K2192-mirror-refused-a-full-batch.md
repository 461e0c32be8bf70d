# K2192: A mirror refused a full batch of fields

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

`read_fields_batch` with 16,384 queries was told that it had 16,386.

## Cause

A batch of fields adds a query for the layouts' version at each end, and the mirror checked the size after that.

## Fix

A batch that has no room for the two puts the version in each query, as a small one does.

## Test

`test_a_mirror_takes_a_full_batch_of_fields` in `test_clients_fields.py` fails without the fix.

## Cost

A batch of 16,383 or 16,384 queries reads one more range for each.
