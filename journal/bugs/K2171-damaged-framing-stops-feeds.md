# K2171: One damaged byte stopped a mirror, a feed or the archiver for good

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

After one flipped bit in a reply's framing, every later call failed with "not that of a Tidecast node", and none connected again.

## Cause

The parser threw a plain error, and each caller decided for itself which errors end a connection. The feed kept its own, with the bad bytes at the front of its buffer.

## Fix

`Framing` decides. Once a reply has passed its sum, the peer is known to be a node, so broken framing is damage and a lost connection, like a wrong sum. Only a first reply can still be another kind of server's. A feed also drops its connection after any other error.

## Test

`Connection.TakesNoReplyWithAFlippedBit` now flips each bit of a second reply too. It and `test_a_mirror_and_a_feed_outlive_a_reply_with_broken_framing` fail without the fix.
Two older tests had required an error for broken framing from a known node. They now require what a lost connection gives, and still that no such reply is taken.

## Cost

None.
