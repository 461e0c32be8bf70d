# K298: without passwords, a proxy lends its user's rights

Status: open.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

A user who gets `NOPERM` from the node wrote a limit through a relay that root ran.

## Cause

Without passwords, a client is whoever owns the other end of the connection.

## Fix

None is possible without passwords. The kernel shows a socket of root's, whether its program speaks for itself or for others.
Denying root would break `sudo tidecast`, and a proxy of the node's own user would do the same. `tidecast configure` sets passwords, which close it.

## Test

`test_a_proxy_of_root_s_lets_no_outsider_write` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
