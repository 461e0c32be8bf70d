# K1054: a name whose first address was a frozen node never led to the others

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

One name had all five voters' addresses, and the first voter was paused. A new client could not read, write or open a mirror.

## Cause

The next address was tried only if the TCP connection failed, and a frozen node's kernel accepts that.

## Fix

A `Dialer`, in C++ and Python, takes an address of such a name only once the node has replied there. It starts with the address that replied last. The tools and the line between sites use it too.

## Test

`test_a_name_leads_past_a_frozen_node` fails without the fix. `Cluster.ANameLeadsPastAFrozenNodeAndThenStartsWithTheOneThatAnswered` covers C++.

## Cost

One more round trip for a connection without a password, if its name has several addresses.

## Tries and wrong guesses

The tester suggested moving on after a lost connection. The first read would then still fail, and so would every run of a tool.
