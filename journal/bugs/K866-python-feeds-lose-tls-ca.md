# K866: Python's mirrors trusted another `ca.pem` than their client

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

After `os.chdir`, a client's new mirror looked for a relative `tls_ca` in the new folder, and trusted the file that it found there.

## Cause

`Origin` kept the relative name, and made its C client later.

## Fix

It makes the path absolute when the client is made.

## Test

`test_mirrors_keep_a_relative_tls_ca`.

## Cost

None.

## Tries and wrong guesses

None.
