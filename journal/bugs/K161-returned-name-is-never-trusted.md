# K161: A voter whose name came back is not trusted

Status: fixed.

## Found by

The outside check of the last fixes to the table and the clients.

## How it showed

The certificates held only names, and one name did not resolve when the client was made. Each time that voter led, a write threw `IP address mismatch`, and went through only after several more calls.

## Cause

The fix of K149 keeps such a name with no address. The voter's address, from `NODES` or a redirection, then gets an entry of its own, which is verified as an address and never merged with the name.

## Fix

A node that is reached by address may show a certificate for any listed name. When the address does not match, the client tries those names, and remembers the one that did. That trusts no one new, since the holder of a
listed name is believed whenever it is asked, and may call itself primary. The rule replaces the special case for a name that has moved. The witness of a silent primary now connects in the same way, which in C++ it did not.

## Test

`test_a_client_trusts_a_voter_whose_name_did_not_resolve` and, for C++ too, `test_an_address_may_be_certified_by_a_listed_name`. They fail without the fix.

## Cost

The first connection to such an address takes up to one more handshake for each listed name, as does each to a node whose certificate is for none of them.

## Tries and wrong guesses

Resolving the name again would not help while it is still gone, or once it has moved, and a resolver that is down would hold up each try.
