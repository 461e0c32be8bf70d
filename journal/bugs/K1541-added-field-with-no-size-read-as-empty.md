# K1541: An added field with no size read as empty in records that lacked it

Status: fixed.

## Found by

A model that read the layouts' guide and then the write path, before 0.9.0 was released.

## How it showed

After `a:? n INT` had gained `note TEXT`, an older record gave `""` for `note`, where the guide promises nil. `DEFAULTFIELDS` then succeeded and left it empty.

## Cause

A record's length alone says which fields it has, and an empty last field adds nothing to that.

## Fix

A field that is added needs a size. A first declaration may still end with one that has none, since every record then has it.

## Test

`test_a_declaration_can_be_repeated_or_lengthened_but_not_changed`.

## Cost

A layout cannot gain a field of any length.

## Tries and wrong guesses

Reading an empty added field as nil would only move the wrong answer to records that were given `""`.
