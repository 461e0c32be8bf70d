# K1543: A declaration that met a `LAYOUT DROP` removed a layout that had keys

Status: fixed.

## Found by

A model that read the steps of a declaration, before 0.9.0 was released.

## How it showed

One client repeated `LAYOUT DROP k:?`, one repeated `LAYOUT k:? INT`, and one wrote and removed a key. In 31 of 437 drops the key existed. Its guards were then refused, and raw bytes could replace it.

## Cause

A key that is written after a drop's first scan is still there when the layout is pending. The declaration took that state for an unfinished first declaration, met the key, and undid the layout. The drop then found none, and succeeded.

## Fix

A pending layout's nonce is odd if a drop made it. A declaration takes such a layout's keys, which were written under it, and makes it active again.

## Test

`Declaration.DoesNotFinishADropThatHasMetALateKey`. `Declaration.AdoptsNoLateKeyWhenItGoesOn` has the other case.

## Cost

One bit of the nonce.

## Tries and wrong guesses

If a declaration undid only a pending state that it had made itself, one that was cut short and then met a key could never be taken back.
