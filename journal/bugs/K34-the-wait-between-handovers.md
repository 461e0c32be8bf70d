# K34: A role that starves its holder keeps moving, and an ailing primary can keep it for 18 s

Status: open.

## Found by

The project's own [journal](../handover-wait.md).

## How it showed

After several handovers in a row, the next half-broken primary waits for up to 18 s before it gives way.

## Cause

The wait between handovers doubles.

## Fix

The wait protects a cluster from a role that keeps moving, but there is nothing to protect while no read is served. So a primary waits for 1.3 s at most if it has served no read for 64 beacons, hears no replica, or has a clock that most voters doubt.
The wait runs on the primary's own clock, so a slow clock still stretches it in proportion.

Each of the five symptoms has its own wait, so handovers for one hold a primary that has another for 1.3 s at most.

**It is open for a primary that still serves, and has the symptom of the last handovers**, such as the fifth slow disk in a row. A symptom that follows the role, and a new fault on each holder in turn, give every voter the same measurements. So any rule treats them alike: it cannot both end the second at once and keep the first from moving the role as often. The wait bounds both costs.

## Test

`Health.AnAilingPrimaryGivesWayAsSoonAfterSeveralHandoversAsAtFirst` and `APrimaryThatHearsNoReplicaGivesWayAsSoon…` fail without the fix. So do `APrimaryWhoseClockDriftsGivesWayAsSoon…` and `HandoversForOneSymptomKeepNoPrimaryThatHasAnother`. `APrimaryThatStillServesGivesWayAsSoon…` is expected to fail.

## Cost

If the role stops all reads on whoever holds it, or three voters' clocks drift apart, it now moves every 1.3 s. Each move pauses writes briefly. A beacon and a call to take over grow by 8 bytes. A load that shows as one symptom after another moves the role once more for each.

## Tries and wrong guesses

The first attempt asked whether the primary's deadline had moved. It does move under a primary that serves nothing, but always to a time that has passed.
