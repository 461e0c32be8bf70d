# K1182: a program that keeps writing takes a voter's held room

Status: open.

## Found by

A tester, which was a model, by trying to break the fixes of [K264](K264-one-short-disk-holds-up-a-cold-start.md) and [K260](K260-remake-has-no-room.md).

## How it showed

A logger filled one voter's disk, and tried again every 0.1 s. In 12 rounds of overwrites of a table of 15 MB, it took 49 MB more from the running voter. After a stop of all five, the cluster served nothing until its file was removed. Nothing was lost. With the disk filled only once, the cluster started.

## Cause

The voter gives its [held room](../held-room.md) back to the file system just before it reserves it for a checkpoint. It frees a replaced checkpoint before it holds that room again. What another program takes in those gaps is never regained, so the room shrinks to nothing.

## Fix

[Never freeing that room](../../experiments/recycled-checkpoints.patch) was built, and not taken. The held room becomes a file `room`. Each checkpoint is written into it, and the replaced one takes its place.
The log also recycles its segments on a full disk, where it freed them, and counts those that it could trim as room.

The patch's `trial_held_room.py` overwrites 15 MB 30 times on a disk of 240 MB, beside a program that takes each free block within 2 ms. Each figure is of one run.

| Retained log | Build | The program took | Checkpoints that lacked room | Cold start |
|---|---|---|---|---|
| 100 MiB | As it is | 105 MiB | 44 | No |
| 100 MiB | The patch | 0 | 0 | No |
| 100 MiB, and the table shrinks by 30% for a while | As it is | 105 MiB | 40 | No |
| The same | The patch | 29 MiB | 0 | No |
| 2 MiB | As it is | 19 MiB | 48 | No |
| 2 MiB | The patch | 40 MiB | 37 | No |

So it keeps a running voter with a long log going, but fails the marked test and the finder's cold start. A voter with a short log has no room for what the table might grow by. It frees its segments for that, pauses its log, and then loses the checkpoint's room too.
After a kill it had no held room, probably because a start removes the unfinished checkpoint, which is that room. It also pads every checkpoint to the held size, and adds a checkpoint's size to every copy of a folder. The other tests of small disks were not run on it.

Left to try: also hold the room for growth and for the spares, and have a start reuse every file that it now removes.

## Test

`test_a_program_that_keeps_writing_takes_no_checkpoints_room` is expected to fail.

## Cost

None.

## Tries and wrong guesses

The gap was known, and was thought too short to matter. But its losses add up.

Two earlier builds of the patch cut each checkpoint back to a margin beyond its size, and the program took 115 and 120 MiB with the long log. The room is reckoned by the table, which seems to be larger than its checkpoint, so the voter freed segments after each one to make up for it.
A file that has lost its last name can get no other, so a recycled room cannot be nameless.
