# K1184: a new machine that starts during a retirement's opening retires itself

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K897](K897-retired-folder-regains-its-seat.md).

## How it showed

`tidecast retire 4` had elected a primary, and a slow disk held up the opening. An empty machine started as voter 4. When the epoch opened, it logged that it was retired, and never served.

## Cause

The primary's answer gave the seat's tenure from before the vacancy. The newcomer saved the next one as what it expected, and the vacancy then outranked that.

## Fix

While a seat's vacancy is only proposed, the primary ignores newcomers to it, as it already did the old folder (`Succession::admits`).

## Test

`test_a_new_machine_fills_a_seat_whose_retirement_is_still_opening`. `RetiredVoters.ANewMachineThatStartsDuringASlowOpeningFillsTheSeat` is the simulator's. The model in `tenures.pml` has the rule, and breaks without it.

## Cost

The new machine's snapshot starts only once the epoch is open.

## Tries and wrong guesses

To answer with the proposed tenure was rejected unbuilt: the newcomer would spread it, and a failed election would then retire a folder.
