# K200: A client was fenced after a copy of its `RELEASE` was refused

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients, as a lead.

## How it showed

`RELEASE` was applied and its answer lost. The copy got `NOPERM`, so `forget()` threw. Once the name was allowed again, the next write was `fenced`, with no other client there.

## Cause

Any error ended the errand, and the client kept a claim that the first copy had ended. The renewal of a claim had the same fault.

## Fix

After an error for a copy, a client that has a claim keeps the errand, and finishes it before its next write.

## Test

`Claims.AReleaseThatIsForbiddenWhenSentAgain…` and `test_a_release_that_is_forbidden_when_sent_again_fences_nobody`. Both fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
