# K96: A link that returned left its multicast group, and a narrow second network went unnoticed

Status: fixed.

## Found by

The outside check of 0.5.1, following leads from reading the code.

## How it showed

An interface that went away and came back with its old index was no longer in the cluster's multicast group.

With network B limited to 1,500 of 9,000 bytes, nothing warned, and losing network A then held up large writes until frames had shrunk.

## Cause

The new socket joined the group before the old one was closed, and the kernel matches a membership by the interface's index. So closing the old socket undid the new one's join.

A trial frame counted if either network brought it, so frames fitted the wider one.

## Fix

The port closes the old membership when it finds the interface gone.

`link::WidthMeter` compares the largest trial that each network brings. If one brings the small beacons and misses four trials of a size that the other brings, larger trials are not delivered. The primary then shrinks its frames as for any narrow path, and `status` names the nodes. A network that loses over 5% of the beacons is not judged, since it may miss trials by chance.

## Test

`test_a_link_that_is_opened_again_stays_in_its_multicast_group` in `test_networks.py`, and `OnTwoNetworks.FramesFitTheNarrowerSoThatItCanCarryTheClusterAlone` in the simulator. Both fail without the fix. `ASideThatIsOnlyLossyShrinksNoFrame` holds the other side of the rule.

## Cost

A cluster with one narrow network now sends small frames on both, which costs throughput until that network is mended. One comparison for each frame on two networks.

## Tries and wrong guesses

None.
