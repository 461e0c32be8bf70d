# K947: with both sites named, `site promote` went to the closed old site

Status: fixed.

## Found by

A tester, which is a model, while trying to break earlier fixes.

## How it showed

With a strict pair and a cut link, `site promote --server WARM,OLD` failed with `this site is live already`, while neither site served. No release had this bug.

## Cause

When no server serves, `choose_server` had come to prefer the live site, which a site without a lease still is.

## Fix

The caller says which site it prefers when none serves, and `site promote` prefers the warm one. A named site that still serves is chosen as before, and refuses the promotion.

## Test

`test_promote_finds_the_warm_site` in `test_choice_in_an_outage.py`, in both orders.

## Cost

None.

## Tries and wrong guesses

None.
