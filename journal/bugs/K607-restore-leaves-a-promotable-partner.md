# K607: an ordinary restore leaves a partner that can be promoted

Status: fixed.

## Found by

The outside check of two sites.

## How it showed

An ordinary `restore` of a paired site's backup only warned. The old partner of a strict pair could still be promoted with no statement, and both clusters then served.

## Cause

A restore clears the site record, so the new cluster needs no lease. The partner takes the silence for a closed site.

## Fix

`restore` and `recover` share one check, `OtherSiteOption`. `restore` applies it to the site record that holds after any roll forward.

A state from before the pairing holds no such record. So both commands now always need a statement: `--other-site-is-stopped`, or `--no-other-site`, which is refused for a paired site's data.
The old partner then has to start again before it can be promoted, and so needs a statement that the other site serves nothing. Two clusters serve only if one of these statements is false.

## Test

`test_sites.py` restores a paired site's backup, rolls an earlier one forward through the pairing, and restores one from before the pairing. Without the fix, the first and the last need no statement.

## Cost

Each script that runs `restore` or `recover` needs one more option, or `TIDECAST_NO_OTHER_SITE=true`.

## Tries and wrong guesses

Reading the log past `--until` for a later pairing was rejected on paper: `--until` also serves to stop before damage.

A backup from before the pairing is the same whether or not a pairing followed. So `restore` can refuse it only by refusing every backup. A partner behind a cut link cannot tell a restored site from a closed one either. These were weighed at first, and not built:

| Design | Why not |
|---|---|
| Every `restore` needs the statement | Each cluster with one site would have to state that a site which it lacks is stopped, and the option would become a habit. |
| Every promotion needs the statement | A strict pair exists so that it can be promoted when nobody knows whether the other site runs. |
| A backup says whether its node had `site.partner` | It changes the format, and misses a backup from before that setting. |
| A partner that has met the restored cluster needs the statement | It misses a link that was cut before the restore, and a restore on other hosts. The partner would also have to log what it met, or forget it at a fail-over, and a site record has no field for that. |

The first was chosen in the end, with a second option, so that each operator can state what is true. Holding a restored cluster closed while its settings name a partner was also weighed. It misses a restore on new hosts, and so would need the statement too.
