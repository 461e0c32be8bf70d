# K2125: an import that the guide calls atomic was applied in parts

Status: fixed.

## Found by

A model that tested the operator's tools of 0.9.0.

## How it showed

A file of 100 rows with 16 fields each took two writes, and reads saw rows of two files.

## Cause

A write also ended at 1,536 fields, and its 32 KiB counted padded records. The guide speaks of the input's size.

## Fix

An input of under 128 rows and 32 KiB is never divided. If its padded records pass the limits of one write, it is refused whole, and the message names `--rate`, which loads it in parts.

## Test

`test_a_small_import_is_one_write_whatever_its_records_hold` fails without the fix.

## Cost

A small file whose records come to over 1 MiB now needs `--rate`.

## Tries and wrong guesses

The limit on fields stays for larger inputs, since each field is sent with its name, which may be 64 times as long as the field.
