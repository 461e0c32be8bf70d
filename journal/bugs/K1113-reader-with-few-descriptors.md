# K1113: a reader with few free descriptors does not follow a restart

Status: open.

## Found by

A tester, which was a model, by trying to break the fix of K204.

## How it showed

With four free descriptors, reads were refused as `stopped` while the restarted node served. No release had this bug.

## Cause

The table is handed over in up to 35 descriptors at once.

## Fix

Left to try: receive and map one piece at a time.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
