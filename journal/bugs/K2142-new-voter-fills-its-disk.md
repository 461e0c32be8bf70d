# K2142: a voter that loaded a snapshot under load filled its disk, and started over

Status: fixed.

## Found by

A model that tested 0.9.0 at large sizes. 0.8.0 has it too.

## How it showed

With a table of 170 MiB, a disk of the documented size, and a log twelve times as fast as the transfer, a wiped voter ran out of room three times in 60 s and never joined.

## Cause

A voter saves a snapshot together with every record that it replays meanwhile, and nothing bounded those.

## Fix

Once those records outweigh the entries by a retransmit buffer, the voter drops the file and finishes in memory. Its log is then in the state of one that was paused while its table ran on, and it resumes in the same way, from a checkpoint of its own. That state needs the folder's log to be a prefix of the new history, which `Log::restart_paused_at` requires. A voter whose old log parts from the snapshot, or that borrows a table while there is no primary, goes on saving.

## Test

Both voters' cases of `test_chases.py` bound the file, and restart the voter from its folder. The simulator must reach the mark `a voter stops saving a snapshot that the log outruns`, under its checks of durability. The model has no snapshots' files, so it is unchanged. The tester's script now joins after 13 s, as its plain replica does.

## Cost

Such a voter joins one checkpoint later. On a disk that is under twice as fast as the writes, that checkpoint is held up by [K87](K87-slow-disk-fills-up.md).

## Tries and wrong guesses

Writing the loaded table while it stands still would need no pause. But the log of that time must then be kept or fetched, and the transfer is the slow part here.
