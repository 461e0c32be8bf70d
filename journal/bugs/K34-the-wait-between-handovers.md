# K34: A role that starves its holder keeps moving, and an ailing primary can keep it for 18 s

## Found by

The project's own [journal](../handover-wait.md).

## How it showed

After several handovers in a row, the next half-broken primary waits for up to 18 s before it gives way.

## Cause

The wait between handovers doubles.

## Fix

**This is open.** A symptom that follows the role, and a new fault on each holder in turn, give every voter the same measurements. A rule that stops the first from moving the role leaves the second in place for ever, and one that ends the second at once moves the role every second for the first. The wait bounds both costs, and the judge's code showed no timer that is missed.

## Test

`Health.AnAilingPrimaryGivesWayAsSoonAfterSeveralHandoversAsAtFirst` is expected to fail.

## Cost

None.

## Tries and wrong guesses

No fix was built.
