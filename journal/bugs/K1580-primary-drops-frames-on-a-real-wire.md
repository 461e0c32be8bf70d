# K1580: A primary dropped its own frames behind a real wire

Status: fixed.

## Found by

A model that put a lossless queue of 1 Gbit/s behind each voter. A veth pair frees a frame at once, while a NIC counts it against the socket's buffer until it has left, so no lab had shown it.

## How it showed

Twenty writes of 1 MB, at a sixth of the wire's rate, made about 2,270 frames. The primary dropped about 1,000 of them, and every follower had to ask for repairs.

## Cause

A flush waited 200 µs in all for room in the send buffer, and then dropped the rest of its batch. A jumbo frame takes 72 µs on that wire, and the primary made eight more in each turn.

## Fix

A link keeps the frames for which the device has no room, and offers them again in each turn. Meanwhile the primary adds no log, repair or heartbeat, so the backlog stays short and its stamps fresh. With two networks it waits only while both are full, or the other is dead.

A full device and one without carrier give the same error. They differ in whether the device still holds frames of this socket, which `SIOCOUTQ` tells.

## Test

`test_a_large_write_loses_no_frame_behind_a_slow_wire` lost 533 frames before the fix. `ABurstWaitsForASlowWire` and `NoFrameIsLostBehindAWireThatIsFull` check the order too.

## Cost

One failed system call in each turn while the wire is full, where the node's thread used to spin for 200 µs.

## Tries and wrong guesses

Keeping every refused frame for some milliseconds was rejected: one that is too large for the far end of a veth pair would hold up all behind it. A larger send buffer only moves the limit, and ages the stamps.

The test's first form saw two frames swap places. The shaper releases frames on whichever core runs it, and a veth pair delivers them on that core. So the test now taps the frames as they leave the shaper.
