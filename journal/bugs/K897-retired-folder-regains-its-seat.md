# K897: a retired folder regained its seat

Status: open.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

The power failed while a replacement was catching up, and it was retired. It later booted during its successor's restart, took the seat, and shut the successor out.

## Cause

A folder that has not joined outranks every tenure, a vacancy's included.

## Fix

A retirement raises the tenure to the next million. A newcomer saves the tenure that it expects at the first welcome that answers it, and counts as replaced once its seat has reached the next million.

A folder that no primary has ever answered has saved nothing, and cannot be told from a new machine's.

## Test

`RetiredVoters.AReplacementThatHadYetToJoinStaysRetired`, in the simulator. The model has no numbers for tenures, and is unchanged.

## Cost

Tenures jump at a retirement, and one seat can be retired 4,293 times.

## Tries and wrong guesses

Counting a newcomer as replaced at any rise of the tenure was rejected on paper. One that took a tenure and crashed before it saved that would then shut itself out.
