# K298: without passwords, a proxy lends its user's rights

Status: fixed.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

A user who gets `NOPERM` from the node wrote a limit through a relay that root ran.

## Cause

Without passwords, a client is whoever owns the other end of the connection.

## Fix

A node does not start without passwords, unless `clients.trust_local_users` is set. The lab sets it, and `serve --check` applies the same rule.

## Test

`test_by_default_no_node_starts_without_passwords` and `test_by_default_a_proxy_of_root_s_lets_no_outsider_write`. They replace the marked test, which used the lab's settings.

## Cost

A node that was set up by hand without passwords needs a passwords file or the setting. With the setting, a proxy still lends its rights.

## Tries and wrong guesses

Release 0.7.0 held that no fix was possible, since the kernel shows a socket of root's whether its program speaks for itself or for others. That assumed that a node must start without a secret.
A password that the node writes for itself was considered. Five nodes would have five, and a client that follows the primary needs one.
