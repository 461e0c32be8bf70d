# K1092: a library that names itself before its login is not protected

Status: fixed.

## Found by

A model that tested stock clients on real nodes.

## How it showed

node-redis connected to a node with passwords, and logged in afterwards. It read the integer 250 as 12435439, with no error.

## Cause

Its `CLIENT SETINFO` got `NOAUTH`, which it ignores, so the node never learned its habits.

## Fix

`CLIENT SETINFO` needs no login, since it only takes rights away. The other forms of `CLIENT` still do.

## Test

`test_a_library_may_name_itself_before_its_login`.

## Cost

None.

## Tries and wrong guesses

None.
