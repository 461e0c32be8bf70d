# K91: one node's old passwords file stopped a client

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

After a handover, every call threw `WRONGPASS` from a standby, though the primary took the password.

## Cause

The error left the search before that node was moved to the back.

## Fix

A node that refuses the login or is not trusted is passed over, and not asked again in that search. The error is thrown if another
node names it as primary, or if no other answers. Reads shun it as they do a lost node.

## Test

`Cluster.OneNodeThatRefusesTheLoginIsPassedOver` and `test_a_node_that_refuses_the_login_is_passed_over`.

## Cost

A wrong password is tried once on each listed node before the call fails.

## Tries and wrong guesses

None.
