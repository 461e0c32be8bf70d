# K44: an acknowledged write was lost after many elections that opened no epoch

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the protocol and storage.

## How it showed

A standby that held an acknowledged write won 50 elections over a path too narrow for its opening record. Another holder, which had not applied the write, then won one. The first replaced its log with that primary's snapshot,
from before the write, and kept its seat. It then elected a primary with the two voters that never had the write, and the write's number was used again.

## Cause

Logs were compared by the histories of their ends, which hold 48 epochs. Epochs that never opened pushed out the one that held the write. Finding no epoch in common, the follower took the shared prefix to be empty,
and so asked for a snapshot of no particular length.

## Fix

- A node keeps the start of every epoch that it has not applied (`log::Epochs`), and a follower asks the primary about any that the welcome does not list (`log::Outline`). So the comparison is exact however many elections have passed.
- Where applied epochs are forgotten, the comparison gives the most that the logs can share, and never less.
- `Log::needed()` is the one rule for what a snapshot must hold, and `Log::restart_at()` asserts it. A snapshot under way is given up if a later primary has more of the voter's log.

## Test

`UnopenedEpochs.AVoterThatWonThemKeeps...` stages the case with the real length, and `Epochs.*` compare random forks.

The history's length is now a parameter. With the old comparison (`testing/planted/compare-by-history.patch`), `tidecast sim --history 3` shows this bug in 7 of the first 1,500 seeds. The model finds it with
`HISTORY=2`, as CI does, and with `HISTORY=3` after 9 million states, both without the rules `unknown_is_not_zero` and `unapplied_epochs_are_known`.

## Cost

A probe is 8 bytes longer. A follower that is more than 48 epochs from the primary's end needs another round trip, or more. A node keeps 24 bytes for each epoch, for up to 131,072 applied ones.

## Tries and wrong guesses

The report suggested keeping the last open epoch in the history, and dropping an unopened one. The model refutes that (`WITHOUT=no_epoch_is_left_out`): nobody knows that an epoch did not open, and with a hole in the list a voter
gives up a record that the primary has.

A short history alone did not make the simulator find this bug in 3,000 seeds. It also took a fault that lets a candidate win and open nothing, and a check that no voter gives up a record which its primary has.
