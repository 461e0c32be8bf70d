# K878: C++ tried only the first address of a name

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

A name had two addresses, and the first refused connections. Python's client read through the second, but its mirror raised `Unavailable`, and `status` failed.

## Cause

`Channel` connected to the one address that `Address::parse` gives.

## Fix

It tries each address in turn. C, Java, the tools and the link between sites share it.

## Test

`Cluster.EachAddressOfANameIsTried`.

## Cost

Each silent address of a name takes a whole timeout, as it does in Python.

## Tries and wrong guesses

None.
