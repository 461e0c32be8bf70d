# K881: a TLS call during exit crashed the program

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

A global object made its last write in its destructor. Over TLS, 16 of 90 such programs ended in SIGSEGV, and a first connection there always failed.

## Cause

OpenSSL registers its clean-up with `atexit` at its first use, so that ran before every older handler and destructor.

## Fix

The library starts OpenSSL with `OPENSSL_INIT_NO_ATEXIT`, before the program's global objects are made. That has no effect if OpenSSL was in use before the library was loaded, as in Python. So the clean-up also waits for the library's calls into OpenSSL, and later ones get an error. That covers a mirror's threads in every language.

## Test

`test_a_tls_call_may_come_during_exit` and `OpenSslUse.ThreadsOutliveItsCleanUp` fail without the fix.

## Cost

`dlclose` no longer unloads the C library, since OpenSSL keeps one of its functions.

## Tries and wrong guesses

The flag alone would have left Python's mirrors exposed.
