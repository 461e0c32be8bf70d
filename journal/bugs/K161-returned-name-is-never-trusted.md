# K161: A voter whose name came back is not trusted

## Found by

The outside check of the last fixes to the table and the clients.

## How it showed

The certificates held only names, and one name did not resolve when the client was made. Each time that voter led, a write threw `IP address mismatch`, and went through only after several more calls.

## Cause

The fix of K149 keeps such a name with no address. The voter's address, from `NODES` or a redirection, then gets an entry of its own, which is verified as an address and never merged with the name.

## Fix

It is open. K149's fix stays, since without it such a client cannot be made at all. The name should be resolved again before an address is learned or distrusted.

## Test

`test_a_client_trusts_a_voter_whose_name_came_back` is expected to fail.

## Cost

None yet.

## Tries and wrong guesses

None yet.
