# K1215: an order that crosses an ordinary election passes for a retirement

Status: open.

## Found by

A developer, which was a model, by reading the code while fixing [K1185](K1185-retire-succeeds-and-retires-nobody.md).

## How it showed

`RETIRE` replies 1 for a seat that an earlier order left vacant. `tidecast retire` notices that only in the first replies. So if it tells every voter during an ordinary election, it should report success with no new vacancy. That timing has not been staged.

## Cause

The reply does not say which order made the vacancy.

## Fix

None has been tried. Left to try: reply with the vacancy's tenure, and have the command wait for it to rise.

## Test

The last assertion of `test_an_order_for_a_vacant_seat_does_not_pass_for_a_retirement` is expected to fail.

## Cost

None.

## Tries and wrong guesses

A voter could compare the vacancy with the one at the time of the order. But a poll during a handover looks like a fresh order, so good retirements would be reported as failed. It was not built.
