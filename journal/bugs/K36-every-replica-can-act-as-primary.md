# K36: Every plain replica holds a key that lets it act as the primary

Status: limit.

## Found by

The project's own journal and documents.

## How it showed

A frame that names node 0 and is sealed with a plain replica's keys is accepted.

## Cause

One symmetric key seals and opens every frame.

## Fix

Plain replicas now hold a key that is derived from the cluster key, and voters check a second tag that only they can make. [The decision](../voters-key.md) has the options.

What remains is that plain replicas can deceive each other. Whoever can check a symmetric tag can make it, so that needs a signature or a tag for each receiver.

## Test

`EnvelopeTest.APlainReplicasKeysSealNoFrameThatAVoterTakesForAnothers`, `LogTransfer.AReplicasKeyFetchesFromAVoterButGivesNothingToOne` and `test_the_cluster_key_rotates_by_three_reloads`.
`EnvelopeTest.NorOneThatAnotherReplicaDoes` is expected to fail.
The simulator asserts that no voter is sent to a plain replica. `Directed.AVoterRefusesASnapshotOfALostHistory` relied on that, and now diverts the fetch itself.

## Cost

Each frame carries 16 bytes less, so a welcome names 47 epochs in place of 48. Voters make one more pass over each other's frames. A voter's snapshot now comes from another voter, and never from a plain replica.

## Tries and wrong guesses

Signatures were measured with `openssl speed` on a busy test machine. Ed25519 took 50 µs to sign and 144 µs to verify, and ECDSA P-256 took 28 and 75 µs. A frame may follow the last after 10 µs, and a replica has 50 µs in all.
A tag for each of 64 receivers would take 1 KiB of every frame.

## What is left

The figures were checked again, and settle the two ways that were weighed, but they are not a proof. A signature for each frame takes over twice the 50 µs that a replica has, and one signature for many frames makes the first of them wait as long.
A tag for each receiver was only sized, and never built or timed: 8 bytes for each of 64 replicas is a third of a small frame, and the primary would make 64 tags for each frame, in the 10 µs that it has.
That is the one fix left to try. It needs a key for each replica, and could not serve the thousands of replicas that a cluster may have.
