# K1480: `changes --key A --prefix B` printed nothing, and succeeded

Status: fixed.

## Found by

A model that used 0.8.0 as an auditor would.

## How it showed

`--key limit:7 --prefix position:7:` printed no write and exited with 0, although each option alone found one. An auditor would conclude that nobody had touched the account.

## Cause

A key had to pass both options, and the manual did not say so.

## Fix

Keys and prefixes add up, and both may be repeated. The other commands' options were read for the same mistake. None intersects two lists. `capacity --without` refused to be repeated, and now adds up too. A range of numbers and a range of times still narrow each other, as bounds do.

## Test

`test_keys_and_prefixes_add_up`.

## Cost

None.

## Tries and wrong guesses

None.
