# K2153: a returning voter drew a storm of repairs

Status: fixed.

## Found by

A model that tested 0.9.0 at its highest rates, as a lead with no script.

## How it showed

On `xdp`, one restart of a voter in a flood drew about 205,000 resent frames from the primary, with under a thousand NACKs.

## Cause

A node turned to a standby's log only for one large gap. A voter whose receive ring overflows again and again has many gaps that are each small enough for repair. The simulator shows this with a voter that stalls for 7 ms in every 14, beside 200 MB/s: the primary resent 2,862 of about 3,100 frames that it missed.

## Fix

Repairs may bring a voter 2 MiB in 100 ms, and twice that at once. Beyond that, it fetches any gap of over 128 KiB under the commit mark from a standby. Gaps above the mark are repaired as before, so no commit waits for this.

## Test

`Directed.AVoterThatKeepsMissingMuchGetsItFromAStandby` fails without the fix. The rule is only for voters, since a plain replica's gaps may be a crowd's, which one broadcast fills.

## Cost

With `bench --event crash` in a flood on `xdp`, the voter served again after 1.3 to 2.3 s, against 1.4 to 2.1 s. The builds ran in turn, three times each, on a virtual EPYC. The storm itself did not show on real nodes here: in three more runs each, 0.9.0 resent 21 to 615 frames and the new code 22 to 31. So the cause is shown only in the simulator.
