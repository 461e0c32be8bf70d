# K1540: `EQUALS` at an offset took digits for the low bytes of an integer

Status: fixed.

## Found by

A model that read the layouts' guide and then the write path, before 0.9.0 was released.

## How it showed

The guide let a field's offset stand for its name. With `halted INT` at offset 0, `EQUALS account:7 0 0` passed when the field was 48, and failed when it was 0.

## Cause

With an offset, `EQUALS` compares stored bytes, as it did before there were layouts. It was the only guard that no layout judged.

## Fix

Bytes that hold only part of a declared integer get `ERR`, also if the layout came while the write was on its way. Eight digits can equal no integer, since each of those has a byte 0 or 255. The guide states the exception.

## Test

`test_equals_at_an_offset_takes_no_digit_for_an_integer` and `LayoutChecks.RawBytesStopAtTheDeclaration`.

## Cost

One look-up of the key's layout for each `EQUALS` with an offset. It was not measured.

## Tries and wrong guesses

Refusing every offset on a declared key would break programs of 0.8.0 that compare a whole record, or the start of a text.
