# K855: `site pair` vouched for a partner that was gone, or never returned

Status: fixed.

## Found by

Two testers of 0.7.0, which were models.

## How it showed

The warm site was seeded again without `site alone`. `site pair` said that the old partner "can now be promoted", and the new copy's promotion was later refused. After a further write, or with a stranded copy, the command waited for ever.

## Cause

The command trusted a number that the partner had once confirmed. The live site dropped other copies' answers in silence, and did not know that a copy was stranded.

## Fix

The command succeeds only if the partner answers while it runs. It fails after 10 s of silence, and at once if the partner is stranded, lacks capacity or has another hash. Answers say whether the copy is stranded, so pairing and switching refuse it, and `status` at the live site shows it. `status` also names a copy that answers in the partner's place.

## Test

`test_pairing_does_not_vouch_for_a_partner_that_is_gone` and `test_a_stranded_copy_is_not_paired_with_nor_promoted_once_it_is_dropped`.

## Cost

None.

## Tries and wrong guesses

The command does not take the new copy by itself, since that would drop the old partner with no statement.
