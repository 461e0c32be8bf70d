# K775: a lab without its preloaded library injected no fault, and did not say so

Status: fixed.

## Found by

The [release checks of 0.7.0](../release-checks-0.7.0.md), which ran copies of `tidecast` and `tidecast-testing` outside the build folder.

## How it showed

`lab up --machine-faults` and `lab disk --sync-delay 8s` succeeded, and the next write was acknowledged in 7 ms. A test of a slow disk or a bad clock could so pass without meeting its fault.

## Cause

The lab named `lab-machine.so` in `LD_PRELOAD` whether or not it existed. The loader only warns of a missing library, in the node's log.

## Fix

The lab starts no such node unless it finds the library. The build folder and the package always had it.

## Test

`test_machine_faults_are_refused_without_their_library` fails without the fix.

## Cost

None.

## Tries and wrong guesses

It first looked like a backup that held an unacknowledged write.
