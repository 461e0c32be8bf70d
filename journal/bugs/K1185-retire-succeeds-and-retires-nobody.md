# K1185: `retire` succeeds on a vacant seat, and retires nobody

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K897](K897-retired-folder-regains-its-seat.md).

## How it showed

Voter 4 was retired, and its replacement failed before it joined. While the cluster served, `tidecast retire 4` reported success again. That machine later took the seat from the next replacement.

## Cause

With an open epoch, `RETIRE` only reports whether the vacancy in the roster is synced, whichever order made it.

## Fix

The command fails if any voter is done as soon as it is told, and says that no later machine was shut out. An order that crosses an ordinary election is [K1215](K1215-order-crosses-an-ordinary-election.md).

## Test

`test_an_order_for_a_vacant_seat_does_not_pass_for_a_retirement`. `test_a_voter_that_was_only_cut_off_never_regains_its_seat` expected the false success, and now expects the refusal.
The rule has since moved into the voters, where `RetiredVoters.AnOrderForAVacantSeatIsRefusedWhileThereIsAPrimary` tests it in the simulator. The model is unchanged, since it has no replies to an operator.

## Cost

To repeat a `retire` that has succeeded is now an error.

## Tries and wrong guesses

A primary could log a new vacancy instead. That needs a way to tell a fresh order from a poll, and was not tried.
