# K253: A client whose claim went unanswered takes a name that its replacement has forgotten

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

A client's first `CLAIM` was applied, and its answer lost. A second client took the name, wrote, and called `forget()`. The first then sent its claim again, got the name, and wrote. Without the `forget()` it is fenced, as the guide says.

## Cause

A forgotten name leaves no record. The node knew only that some name was forgotten since the claim was first sent, and answered `OUTDATED`.

## Fix

Every voter remembers [recent forgets](../recent-forgets.md) by name. So `OUTDATED` and `FENCED 0` say `unknown` only if this very name may have been taken and forgotten since, and a library that hears so of a copy is fenced.

## Test

`test_such_a_client_stays_out_though_its_replacement_has_forgotten_the_name` failed before, and `claimant_test.cpp` has the same for C++, which C and Java use.
`test_claims_that_never_arrive_fence_nobody_through_a_release_and_a_change_of_primary` covers the clients that must go on.

## Cost

A client whose first claim is unanswered while all voters restart is fenced, though nobody may have replaced it.

## Tries and wrong guesses

No fix was thought possible while forgetting frees a name's memory. A bounded memory is enough, if the client is fenced where that does not reach.
