# K1045: with two sites, a replaced certificate authority stays trusted

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

After the authority had been replaced at one site and then at the other, both still verified a certificate of the old one.

## Cause

`configure --partner` added every certificate of the partner's `ca.pem` and removed none, so each site handed the old one back. No release did so.

## Fix

A comment in `ca.pem` marks each certificate that came from the partner. Each `--partner` replaces those with the partner's unmarked ones.

## Test

`test_sites_authorities.py`.

## Cost

An operator who wants the old authority trusted during the change must append it.

## Tries and wrong guesses

We weighed taking only the authorities that sign the partner's `node.pem` files. That would drop one that the operator had added for hosts that are not yet renewed.
