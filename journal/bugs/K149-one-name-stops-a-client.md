# K149: one name that did not resolve stopped a client from being made

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

Making a client threw `cannot resolve`, though the other listed nodes served.

## Cause

Every name was resolved when the client was made, and any failure was final.

## Fix

Such a name stays in the list, and is resolved when it is tried. Making a client fails only if no name resolves, or an entry is
not an address.

## Test

`Cluster.AListedNameThatDoesNotResolveIsPassedOver` and `test_a_listed_name_that_does_not_resolve_is_passed_over`.

## Cost

A mistyped name among good ones is no longer reported at once.

## Tries and wrong guesses

None.
