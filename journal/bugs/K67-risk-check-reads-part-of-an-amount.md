# K67: the example risk_check approved part of an amount

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

`42 1,000,000` was approved under a limit of 1,000, and reserved 1.

## Cause

`std::cin >> amount` stops at the first character that is no digit.

## Fix

It reads whole lines, and blocks any that is not an account and one whole number. It then goes on with the next line.

## Test

`test_a_risk_check_blocks_on_a_limit_that_is_text_and_stops_once_fenced`.

## Cost

None.

## Tries and wrong guesses

None.
