# K2140: a node never finished a snapshot that was a few times slower than the log

Status: fixed.

## Found by

Two models that tested 0.9.0, one on its core and one at large sizes.

## How it showed

With a catch-up rate of 4 MiB/s beside 30 MB/s of writes, a wiped voter or replica gave up one snapshot after another, with `the writes that go with it are gone`. It served once the writes had stopped. 0.8.0 served in 8 s.

## Cause

The receiver must keep all the log that passes between the scan of a block and its arrival. Three things broke that.

1. The donor's scan ran up to 8 MiB ahead of its socket, and the socket held some megabytes more. At 4 MiB/s that is over 2 s of log.
2. A voter kept that log in a ring of only `retransmit_buffer`.
3. When the snapshot was whole, a voter threw those frames away, and had to fetch them again over the same slow path.

## Fix

1. Each stage of a transfer leads the next by only what that has taken in the last 10 ms (`Lead`). The socket keeps at most 512 KiB unsent.
2. A voter's tail keeps a quarter of what its own ring does, like a plain replica's.
3. The voter copies the tail's frames into its own log. A follower keeps frames across a snapshot only if it had compared its log with the present primary's.

## Test

`test_chases.py` wipes a replica, wipes a voter, and lets a voter be overtaken, beside a log that is five times as fast as the transfer. On 0.9.0, none of the three arrives in 90 s. `Leads.*` tests the bound. The testers' scripts now serve after 5 to 8 s, also behind a link of 7 MB/s with a queue of 100 ms. 1,500 fresh seeds of the simulator passed.

## Cost

A voter takes up to 256 MiB more while it loads a snapshot, and `serve --check` counts that. The rate of a fast transfer was not timed.

## Tries and wrong guesses

- Bounding the scan's lead by the log that has passed does not work. The scan fills its buffer in a few milliseconds, before any log has passed.
- The receiver's own socket buffer is still bounded only in bytes. Linux overrides a clamp of its window, and a fixed size is limited by `rmem_max`. An acknowledgement from the loader would bound the whole path, but needs a new format.
- The simulator's transfers still have no pump.
