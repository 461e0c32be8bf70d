# K259: an archive ended while it waited on silent standbys

Status: fixed.

## Found by

The outside check of 0.6.0, with its record of clients' requests.

## How it showed

The standby that a running archiver read, and the next in its order, were cut off or frozen for 4 s, while the voters kept about 1.5 s of log. The archiver exited, since no voter had its next write.

## Cause

It asked whether a standby held it back only between two pieces of the stream, so a silent one cost the connection's whole second. So did the next standby, and the primary came last.

## Fix

It also asks while it waits. While the primary has its next write, another node gets 250 ms to answer a new connection. Once one has held it back in either way, it goes straight to the primary.
In the finder's script it now stands still for 0.5 to 0.6 s, however many standbys are silent.

## Test

`test_it_leaves_a_silent_standby_for_the_primary`, which was seen to fail without the fix. The finder's script passes.

## Cost

After such a fault the primary serves the archiver, until it changes or writes pause for a second.

## Tries and wrong guesses

None.
