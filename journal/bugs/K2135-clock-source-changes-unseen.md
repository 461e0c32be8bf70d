# K2135: A node did not notice that its guest had left `tsc`

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs. A file stood for the kernel's clock source.

## How it showed

A replica started with `tsc`, and the source then became `kvm-clock`. Nothing reported it, and after a hidden pause of 500 ms the replica served a kill switch's old value for 520 ms.

## Cause

The clock source was read only at the start.

## Fix

A guest's node that has neither `timers.confirm_reads` nor `machine.never_held` reads the source every 100 ms. Once it is not `tsc`, the node confirms its reads, as that setting would have it, and reports a trouble that says what its next start needs.

## Test

`test_a_guest_that_leaves_the_tsc_confirms_its_reads_from_then_on`, and `VotersWord.ANodeCanBeginToConfirmReadsWhileItRuns` in the simulator, whose oracle checks each confirmation.

## Cost

One sleeping thread on such guests. After a change, each read takes a round trip until the node restarts.

## What was tried or left

Exiting or refusing would be simpler, but one event on a host can switch all its guests, and none could start again. A pause within 100 ms of the change is still unseen. No real guest's clock source was changed.
