# K1070: `site lost` goes to the promoted site

Status: fixed.

## Found by

A model that tested the operator's tools, as a lead.

## How it showed

With both sites in `--server`, it asked the promoted one, and refused.

## Cause

It chose the server that serves, as other commands do, and chose again to read the log.

## Fix

It takes the first server that has yielded, for both steps.

## Test

The end of `test_followers_fail_once_their_site_has_yielded`.

## Cost

None.

## Tries and wrong guesses

None.
