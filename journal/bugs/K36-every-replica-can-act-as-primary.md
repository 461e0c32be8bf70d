# K36: Every plain replica holds a key that lets it act as the primary

Status: open.

## Found by

The project's own journal and documents.

## How it showed

A frame that names node 0 and is sealed with a plain replica's keys is accepted.

## Cause

One symmetric key seals and opens every frame.

## Fix

**This is open, and no part of it can be fixed without a new kind of secret.** A deployment gives every node the same key file, and a voter starts from that file, its settings and an empty folder. So whoever controls a
replica can run the unchanged program with `node = 0`. All that it sends is then what a real voter 0 sends after its disk and its machine were replaced, which the cluster must accept. An address tells nothing: a raw socket sets any, and a voter may change its own.
Keys derived for roles or directions do not help, since the replica can derive them too.

A fix needs a secret that only voters hold, with its commands and its rotation. That alone would protect votes and confirmations. For the broadcasts, whoever can check a symmetric tag can make one, so they also need a signature, or a key and a tag for each receiver.

## Test

`EnvelopeTest.APlainReplicasKeysOpenThePrimarysFramesAndSealNone` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Signatures were measured with `openssl speed` on a busy test machine. Ed25519 took 50 µs to sign and 144 µs to verify, and ECDSA P-256 took 28 and 75 µs. A frame may follow the last after 10 µs, and a replica has 50 µs in all.
A tag for each of 64 receivers would take 1 KiB of every frame.
