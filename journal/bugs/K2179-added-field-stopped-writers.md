# K2179: Adding a field stopped every program that put a record back

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A Python program read a record, changed one field, and put it back under `UNCHANGED`. Once another program added a field, each write raised `TypeError`.

## Cause

A read gives `None` for a field that the record lacks, and `put_fields` refused that. C and Java refused a missing value likewise.

## Fix

A put and a default leave such a value out. The node still refuses a record that lacks a field which it must have, and a patch still refuses a missing value.

## Test

`test_a_record_that_lacks_a_new_field_can_be_put_back` and the C case of `test_c_and_java` in `test_clients_fields.py` fail without the fix. Java passes its values to the same C function.

## Cost

None.
