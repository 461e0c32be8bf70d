# K61: A deleted password still logged in if another line was bad

Status: fixed.

## Found by

The outside check of 0.5.1, on wire commands and access. The check on operations found it too.

## How it showed

A leaked password's line was deleted, and the user's new line ended in a space. After a reload the leaked password still logged in. So it did if the file had no sound line left.

## Cause

A reload put back the whole old entry of any user with a bad line. With no sound line it threw, and the node kept all the old users.

## Fix

A password survives a reload only if a line of the file still holds it as its third word. A user with a bad line goes through the rule that already governed a file open to others: it can lose, and cannot gain.
An empty file revokes everyone, and fails the reload. A read error, which used to look like the end of the file, now changes nothing.

## Test

`PasswordsFile.ADeletedPasswordIsRevokedWhateverElseIsBad` and `AUserWithABadLineLosesRightsAndGainsNone`. `ABadLineHoldsUpOnlyItsOwnUser` had asserted the bug, that a password which is in no line still works. Its bad line now holds the password.

## Cost

A reload of an emptied or half-written file locks users out until the next reload, where it used to keep them. A user whose prefixes change while another of its lines is bad is locked out in the same way.

## Tries and wrong guesses

Two simpler rules were rejected on paper. Looking for the old password in any word of the bad line keeps it alive in `desk write new # not leaked`.
Applying the user's sound lines as they stand gives a new password every key, if its line lacks the prefix and comes first.
