# K2196: a sound export was called damaged, and the advice changed its data

Status: fixed.

## Found by

A model that tested the operator's tools of 0.9.0.

## How it showed

A layout had gained a `TEXT` field, which one record lacked. The target had that layout declared in one step. `import` called the untouched CSV export damaged, and its advice, `--rows`, stored empty text in that field.

## Cause

An empty cell was read by the cluster's layout, in which the field is required, and so as empty text. The export had written it by its own, in which it meant a missing field.

## Fix

An export's cells are read by the fields that its own layout requires. In both formats, such a record is then refused with the field's name, and with a way to import it unchanged.

## Test

`test_a_record_that_lacks_a_required_field_is_named_and_the_advice_keeps_it` fails without the fix.

## Cost

None.

## Tries and wrong guesses

Taking every empty cell of an export for a missing field would have refused an edited one in which someone had cleared a text.
