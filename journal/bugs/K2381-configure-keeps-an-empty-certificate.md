# K2381: after a full disk, `configure` kept its own empty `node.pem` as the operator's

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

`configure` failed on a full disk. The next run said that an empty `node.pem` was not from this command, kept it, and exited with 0. An empty `passwords` or `ca.pem` made every later run fail.

## Cause

Most files were written in place, and whatever did not parse passed for another authority's certificate.

## Fix

Every file is written as a draft and then renamed. Files that belong together, such as a key and its certificate, or a user's line and its password, are all drafted before any is renamed. An empty `node.pem` is made anew, and one with no certificate in it is refused.

## Test

`test_a_run_that_met_a_full_disk_is_completed_by_the_next` and `test_a_file_that_is_no_certificate_is_not_kept_as_one` fail without the fix.

## Cost

A file that is written again gets the mode 0600 again. A kill between two renames can still part two files.

## Tries and wrong guesses

Renaming each file by itself would have left `ca.key` without `ca.pem`, which the next run refuses as a lost secret. It was dropped on paper.
