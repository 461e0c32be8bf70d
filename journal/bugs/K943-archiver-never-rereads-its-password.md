# K943: beside a cut-off voter with the old password, an archiver never read its new one

Status: fixed.

## Found by

A tester, which is a model, with a lab test of the changes since 0.7.0.

## How it showed

One voter was cut off and missed a change of passwords. The archiver's file held the new password, but it stored nothing more. A warm site's copier had the same fault. 0.7.0's archiver went on.

## Cause

Both reread the password only when the feed threw a refusal. Since the fix of K934, it throws none while a node answers `STALE`.

## Fix

`Feed::was_login_refused` tells of a refusal since the feed was last served. Both reread the password then.

## Test

`test_it_rereads_its_password_beside_a_cut_off_voter_with_the_old_one` and `PartnerCopier.RereadsItsPasswordBesideAStaleVoterThatTakesTheOldOne`.

## Cost

None. But while the file itself stays wrong beside such a voter, only the feed's rest between rounds spaces the refused logins, which nodes log. That rest is 640 ms for the archiver and 80 ms for the copier.

## Tries and wrong guesses

None.
