# K1163: a reload passed a password that the next start refused

Status: fixed.

## Found by

A model that read the code.

## How it showed

A typed password was added to the file, and the node logged a clean reload on SIGHUP. That user could not log in, and the node would not have started again. `systemctl reload` did report it, through `serve --check`.

## Cause

Only a start applied the rule of [K135](K135-old-password-locks-out-the-new.md).

## Fix

A reload applies the same rule. It still takes all that is sound, and `status` warns that it failed.

## Test

`test_a_reload_reports_a_typed_password_that_the_next_start_would_refuse`.

## Cost

None.

## Tries and wrong guesses

None.
