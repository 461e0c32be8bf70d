# K220: A client took its name back after a copy of its first `CLAIM` was refused

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

The answer to a first claim was lost, and its copy got `NOPERM`. Another client then took the name. Once the name was allowed again, the first client displaced it, and wrote after its writes.

## Cause

K200 kept an errand after such an error only if the client had a claim. Without one it forgot that the first copy might have given it the name.

## Fix

One condition, that an earlier copy may have been applied, now decides both whether the errand goes on and whether the holder is a replacement. C++, and so C and Java, and Python have it.

## Test

`Claims.AClaimThatIsForbiddenWhenSentAgain…` and `test_a_claim_that_is_forbidden_when_sent_again_takes_no_name_back` fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
