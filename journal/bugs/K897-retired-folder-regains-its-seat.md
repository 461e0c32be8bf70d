# K897: a retired folder regained its seat

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

The power failed while a replacement was catching up, and it was retired. It later booted during its successor's restart, took the seat, and shut the successor out.

## Cause

A folder that has not joined outranks every tenure, a vacancy's included.

## Fix

A retirement raises the tenure to the next million. A newcomer saves the tenure that it expects at the first welcome that answers it, and counts as replaced once its seat has reached the next million.

A folder that no primary has ever answered knows no tenure. So it saves the date of its first start, and beacons give the age of each seat's last retirement. If the folder is the older, and another has filled the seat since, it counts as retired. It may still fill a vacant seat, which displaces nobody. K1186 and K1294 have since changed both rules.

## Test

`RetiredVoters.AReplacementThatHadYetToJoinStaysRetired` and `AReplacementThatNeverHeardAnyoneDoesNotDisplaceItsOwn`, in the simulator. The model has no dates, and lets any newcomer take a free seat, of which this rule only forbids some cases.

## Cost

Tenures jump at a retirement, and one seat can be retired 4,293 times. An empty voter syncs its promise once more. One whose date leaps ahead, before it first hears a voter, by more than the age of its seat's last retirement, must be emptied again.

## Tries and wrong guesses

Counting a newcomer as replaced at any rise of the tenure was rejected on paper. One that took a tenure and crashed before it saved that would then shut itself out. So was treating every folder whose first run went unanswered as retired: a first start with a wrong key would then cost a new machine its folder.
