# K314: a backlog on an XDP link could end its node

Status: fixed.

## Found by

The design review of 0.6.0, by reading the link beside the kernel's `net/xdp/xsk.c`.

## How it showed

It has not been seen on a running cluster. With the ring staged as Debian 12's kernel leaves it, the next frame failed the assertion "the send ring holds every send chunk".

## Cause

The send ring had one slot for each of the 256 send chunks, so a free chunk was taken to mean a free slot. But until a patch of 2025, the kernel showed how many slots it had taken only once it had run out of the frames that it knew of.
It hands each chunk back as soon as that is sent. So if 256 frames queued while the interface was down or the wire was full, and a flush then ran out of its 200 µs, chunks were free while the ring still looked full.

## Fix

The ring has 512 slots. The kernel can have taken at most 256 frames without showing it, since no more were queued when it last looked, and at most 256 more can be waiting.

## Test

`XdpTraffic.QueuesBehindABacklogWhoseSlotsAreNotYetShownFree` throws without the fix. The kernel that it ran on has the patch, so the test puts the ring's shared index back to where an older one leaves it. No older kernel was run.

## Cost

Each XDP link takes 4 KiB more.

## Tries and wrong guesses

`OutlivesEitherEndGoingDown` flushes ten times before it sends again, which hides the fault on any kernel. Dropping the frame when no slot is free would also keep the node up, but would lose frames for which there is room.
