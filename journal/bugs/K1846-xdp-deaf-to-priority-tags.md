# K1846: An `xdp` link did not hear frames that were tagged for their priority

Status: fixed.

## Found by

A model that gave both kinds of link the frames that switches and NICs can deliver.

## How it showed

A frame with an 802.1Q tag of VLAN 0 reached a `packet` link and not an `xdp` link. Behind a switch that marks priorities so, such a node would hear nothing.

## Cause

The kernel removes that tag before a packet socket sees the frame, but after a generic XDP program has. The program took the tag for another EtherType.

## Fix

The program looks behind a tag of VLAN 0, and the link removes it. Other VLANs still go to the kernel.

## Test

`Traffic.HearsAFrameThatASwitchHasTaggedForItsPriority`. Trailers and a slow wire are now tested on both links too.

## Cost

One comparison for each frame.

## Tries and wrong guesses

None.
