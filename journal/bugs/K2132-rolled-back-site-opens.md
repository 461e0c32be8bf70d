# K2132: A site that was rolled back opened beside its partner

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

A live site's machines were put back to copies from before a confirmed limit of 0. It heard its partner, opened, and served the old limit with no warning. `WAITREMOTE` then succeeded for a kill switch whose number the partner held as another write, and a promotion lost the switch.

## Cause

Any answer with the same count of moves turned `held` into `paired`, and the partner's last number was cut down to the site's own.

## Fix

An answer counts for nothing if the copy is ahead of the live site's log. Such a site stays held, refuses `site alone` and `site pair`, and `status`, `site_copy_ahead_seq` and an alert say why. The guide now leads to a promotion of the partner, and warns against replacing a stranded copy in this case.

A rolled-back site always starts by an election of all five, so it is held and makes no write. Its log grows only by openings, which both sites count in `skipped`. So the copy is ahead unless its last number, plus the openings that it has not seen, fits into the live log. That needs no new field, and works beside a partner of 0.9.0. A deposed primary may also hear of more than it has, so only one that is vouched for after the answer reports it.

## Test

`Liaison.ASiteThatWasRolledBackStaysHeldHoweverOftenItStarts`, `RolledBackSite` in the simulator, and `test_a_site_that_was_rolled_back_...` in `test_sites.py`. The model has `ROLLBACKS`, and breaks without either half of the rule. The model and the simulator also check that sound folders never trip it.

## Cost

One division for each answer. A rolled-back site needs an operator, where it used to serve wrong data.

## What was tried or left

Comparing only the last numbers fails: each further start adds 2^26 numbers, so the second start passes the partner. Comparing the numbers that were not skipped fails after a few more starts, since each keeps one. The tester's idea of an era's tag in the answer would need the copy to keep the live site's tags, which its log drops.

A site that goes back to a time before its pairing knows of no partner, and so serves. It still names the copy that is ahead, if its primary hears that copy before the numbers pass it.
