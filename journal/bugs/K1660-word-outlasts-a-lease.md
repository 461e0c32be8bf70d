# K1660: the voters gave their word after a strict site's lease had ended

Status: fixed.

## Found by

A tester, which is a model, by asking what still rests on the asker's clock when it has `confirm_reads`.

## How it showed

In the simulator, a replica of a strict pair had `confirm_reads`, and no longer heard its primary. Its clock was held, with no signal, for two leases, while the link between the sites was cut. So the other site could have been promoted, and have taken writes.
The replica woke, asked the voters, and confirmed ten reads of ten. It could have gone on for 25 ms. That setting promises that no hold misleads a node.

## Cause

Each of a primary's frames says whether its site is closed, but the end of a lease is in no log, and a voter's word told only of its log. The only guard was the asker's limit of 25 ms, which is by its own clock.

## Fix

A voter gives its word only while its site is open. In a strict pair, it must also have had a primary's proof within an eighth of the lease, since voters without a primary never hear of the closing.

## Test

`StrictPair.WhoseLeaseHasEndedConfirmsNoReadOfAHeldReplica`, with voters that hear of the closing and with voters that do not. Both failed before. Seeded runs of two sites make every hold show, so none could find it, and the model has no sites.

## Cost

One comparison for each round of answers. In a strict pair, a voter that has had no proof for 375 ms is no witness.

## Tries and wrong guesses

Silencing only the voters that know of the closing would leave the second case.
