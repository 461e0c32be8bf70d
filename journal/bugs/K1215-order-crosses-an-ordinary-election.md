# K1215: an order that crosses an ordinary election passes for a retirement

Status: fixed.

## Found by

A developer, which was a model, by reading the code while fixing [K1185](K1185-retire-succeeds-and-retires-nobody.md).

## How it showed

`RETIRE` replied 1 for a seat that an earlier order had left vacant. `tidecast retire` noticed that only in the first replies. So if it told every voter during an ordinary election, it would report success with no new vacancy. The simulator has since staged that timing.

## Cause

The reply does not say which order made the vacancy.

## Fix

An order belongs to its connection. Its first `RETIRE` notes the newest tenures, and the reply is 1 only once each named seat has been retired since. With a primary and no such retirement, the reply is an error. A reply other than 0 ends the order.

The command no longer needs a rule of its own. It also succeeds if the seat has been filled before its last poll, which was a cost of [K1184](K1184-new-machine-retired-during-the-opening.md).

## Test

`RetiredVoters.AnOrderThatCrossesAnOrdinaryElectionIsNotDone` and `AnOrderIsDoneThoughItIsRepeatedInAnElectionOrOnceTheSeatIsFilled`, in the simulator. `test_an_order_for_a_vacant_seat_does_not_pass_for_a_retirement` and `test_a_connection_is_told_of_each_retirement_once`, in the lab.
The model is unchanged, since it has no replies to an operator.

## Cost

A program that repeats `RETIRE` on new connections, or after a reply of 1, gets an error in place of 1. So may the `retire` command of 0.7.0, although its order took effect.

A voter that has yet to hear of an earlier retirement can take that for the new one. So only a 1 from every voter counts, as the command has it.

## Tries and wrong guesses

A voter could compare the vacancy with the one at the time of the order. But a poll during a handover looks like a fresh order, so good retirements would be reported as failed. It was not built.

To reply with the number of the seat's retirements was rejected on paper. A program of 0.7.0 would take the first one for the second, before any election.
