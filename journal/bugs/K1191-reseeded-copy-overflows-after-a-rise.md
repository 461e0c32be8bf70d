# K1191: a reseeded copy overflowed after a rise of the capacity

Status: fixed.

## Found by

A model that tested the operator's tools on real nodes.

## How it showed

A live site that had once had a partner raised its capacity. A copy that was seeded past that rise with the old `memory` did not wait, and all its voters became `damaged`.

## Cause

The copy asked for the live site's capacity only if its site named no partner, and that field also keeps a former one. The rise's site record lay before the seed's end.

## Fix

In that case the copy needs the capacity that its own site names.

## Test

`test_so_does_one_for_a_live_site_that_has_had_a_partner`, in `test_seeded_copies.py`.

## Cost

None.

## Tries and wrong guesses

Always asking would add a question to every restart of the copying, also of a paired site.
