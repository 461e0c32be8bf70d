# K212: A login that was kept from before a restart cost a read its try

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

All nodes were paused for a second during a read, and later restarted one by one. With one node stopped and seven serving, a read was `unreachable`.

## Cause

K135's fix keeps a login that outlasts its try. Once its `+OK` had come it was kept for ever, and was handed out although the node had closed it since. A connection that passes for new is not dialled again.

## Fix

A kept login is used only if nothing has come after its `+OK`, and for at most 10 minutes. C++, and so C and Java, and Python have the rule.

## Test

`Cluster.AKeptLoginEndsWithItsNode` and `test_a_login_that_outlasts_its_try_is_kept_until_its_node_ends` fail without the fix.

## Cost

None.

## Tries and wrong guesses

A host that loses power closes nothing, so within those 10 minutes a kept login can still cost one try. Proving it by a round trip would double the wait for a frozen node.
