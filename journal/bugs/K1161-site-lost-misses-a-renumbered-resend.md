# K1161: `site lost` missed a resend that had another request number

Status: fixed.

## Found by

A model that read the code.

## How it showed

A client's fourth request was applied at the promoted site as its second. `site lost` listed the original with no mark, so an operator could have applied it twice.

## Cause

It matched writes by name and request number. A library numbers its waiting writes again after one before them is refused.

## Fix

A write of the promoted site that is no sure resend also marks, as `maybe_resent_as`, each unmarked write with the same name and clauses.

## Test

`test_a_write_that_was_sent_again_under_another_number_is_marked`.

## Cost

A client that often sends the same clauses gets more `maybe_resent_as` marks.

## Tries and wrong guesses

None.
