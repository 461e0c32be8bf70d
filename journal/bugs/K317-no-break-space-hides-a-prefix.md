# K317: a no-break space joined a prefix to the password

Status: fixed.

## Found by

The outside check of 0.6.0.

## How it showed

In `gateway write PASSWORD write=exposure:`, the last space was a no-break space, as text copied from a web page often has. The node took the file. The gateway's password no longer worked, and the joined word logged in with no limit on its keys.
Between `write=a:` and `read=b:`, the same character left a user who could read every key.

## Cause

Words were split at ASCII spaces, and every other byte was part of a word.

## Fix

`require_visible` refuses a line with any Unicode space, control or invisible character but a plain space, a tab or a carriage return, and names the character. It uses the list that `import` had for keys, which moved to `base`.
The passwords file, the list of hosts, the key file and the password file all call it, outside their comments. A byte that is not UTF-8 counts as Latin-1, so the no-break space of Windows-1252 is refused too, and its letters still work.

## Test

`PasswordsFile.WhatOnlyLooksLikeASpaceIsRefusedWhereverItStands`, and a case each in `test_a_bad_list_of_hosts_is_refused` and `KeyFileTest.NamesABadLineWithoutShowingIt`.

## Cost

A user's name or a prefix cannot hold such a character, and a password that does must be hashed.

## Tries and wrong guesses

Treating these characters as spaces would be a guess. One of no width may as well have slipped into the middle of a prefix, and then no reading of the line is safe.
