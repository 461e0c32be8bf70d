# K1165: an archiver did not resume while only the primary refused its login

Status: fixed.

## Found by

A model that read the code.

## How it showed

During a change of password that had reached the four standbys, a restarted archiver exited with `WRONGPASS`. One that was already running went on.

## Cause

Its start asked the primary for the cluster's id, though an existing archive knows it.

## Fix

After such a refusal, any voter of the archive's own cluster that takes the login will do. A new archive still needs the primary, which knows every voter, and so where the oldest log is. It fails at once, and has nothing to lose.

## Test

`test_it_resumes_while_only_the_primary_refuses_its_login`.

## Cost

None.

## Tries and wrong guesses

None.
