# K360: `stages` always showed the log fully busy

Status: fixed.

## Found by

The search for what limits writes besides deciding and applying.

## How it showed

`log` was 98 to 100% busy whenever writes flowed, even if they hardly ever waited for a disk.

## Cause

The figure included the waits for each sync, and a log starts its next sync as soon as the last has ended.

## Fix

The stage shows the processor time of those turns, from the new `log_cpu_busy_us`. Its `sync_us` shows a slow disk. `log_busy_us` keeps its meaning.

## Test

`test_slow_disks_show_in_the_log_and_in_full_windows` now wants long syncs and little processor time, and failed before. At 1.5 million writes a second, the stage shows 23%.
In a lab that sleeps when idle, the kernel charged the thread 1,453 ns a write, with its sleeping and waking. The stage gave 1,051, and the old figure 2,880.

## Cost

Two system calls for each sync. The figure leaves out what the kernel's own threads do for the disk.

## Tries and wrong guesses

None.
