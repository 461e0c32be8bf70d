# K295: two programs with one bare name share an outcome

Status: open.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

Two programs each sent `WRITE ONCE job 1 ... ADD position 0 100`. Both got a sequence number, and the position rose by 100.

## Cause

The second request passes for a copy of the first. With other clauses it would get `ERR`.

## Fix

None is possible for a bare `ONCE`. A resend comes with the same bytes on another connection, while the first may still be open, and is promised its first outcome. `CLAIM` tells the two programs apart, and the libraries always claim.

## Test

`test_two_programs_with_one_bare_name_are_not_both_told_that_one_write_was_theirs` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
