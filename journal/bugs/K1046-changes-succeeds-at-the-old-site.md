# K1046: after a promotion, `changes` succeeds at the old site

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

At a held site with `--until-time`, and at a yielded one with or without it, `changes` exited 0 without a write of the promoted site. `changes --follow` and the archiver waited in silence.

## Cause

The old site's election after its restart passed for proof of the time, as in K1040. Every caller took a yielded site's end for the newest write, though only `site lost` may. A yielded site answers its feed as an idle one does, and the tail never asked for the role.

## Fix

With two sites, the tail asks the voter that it reads for its role, at first and then once a second. At a yielded site `changes` fails after the last write that was kept. The archiver first stores the lost writes too.

## Test

`test_old_sites_log.py`.

## Cost

One more connection, and one `INFO` a second, for each tail of a cluster that has a partner.

## Tries and wrong guesses

To fail only at the log's end would not do: in a loose pair, a lost write that is stamped after `--until-time` ends the range first. A loose site that has not heard of the promotion still serves, so it and its archive give its own history.
