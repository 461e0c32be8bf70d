# Bounding what one key seals

## The problem

A primary sealed every frame of its run with one AES-GCM key, and so passed the volume that RFC 8446 allows within half an hour at full rate ([K315](bugs/K315-one-key-seals-without-limit.md)).
A change of key must need no message, since frames are lost and reordered and replicas start at any time. It happens on the node thread of every receiver at once, so it must be short beside the 1 ms bound.

## The options

| Option | Result |
|---|---|
| Hash each key into the next, as TLS does | Not built. A late starter must walk the whole chain, and one forged counter asks for 2^43 steps. |
| Count bytes, and put the key's number in the header | Not built. It changes keys less often, but needs a field, and a second rule for catch-up connections. |
| Put the counter's high bits into the HKDF context, as the review proposed | OpenSSL's HKDF took 2.1 to 3.3 µs with warm caches, and 13 to 40 µs with cold ones, which is how a step that runs every few seconds finds them. It also allocates. |
| Encrypt zeros under the old key, with the counter's high bits as the nonce | **Chosen.** A change of key and one small frame took 0.42 µs warm, and 1.7 to 4.6 µs cold, when a cold frame alone took 0.7 to 2.1 µs. It uses the code that every frame keeps warm, and only the stack. |

The rule lies inside `Cipher`, so neither the envelope nor the catch-up protocol changed. A run is 2^20 nonces. The largest message, of 256 KiB, then gives 2^38 bytes a key, and frames of 9,000 bytes give about 2^33.

Broadcasts and other frames are counted apart, so a cipher keeps the newest key of each series. A frame from any other run has its key made on the stack, and that key is kept only if the frame is authentic and newer.
So a forged or replayed frame costs one step of 0.4 µs, which is about what opening one of 9,000 bytes costs, and it displaces nothing. A late frame pays the same, which is too little to justify keeping the key before.
A repair is sealed afresh, under the key of its own counter. A limit on steps a second was rejected, since forged frames could use it up and keep a receiver from the sender's next key.

A forged frame that names an unknown incarnation still costs one HKDF, as it did before, and leaves nothing behind.

## What it costs each frame

These are nanoseconds for one frame with a 64-byte header, on a busy AMD EPYC. Each figure is the best of 300 batches, and the old and new code ran alternately three times.

| Body | Seal, before | Seal, after | Open, before | Open, after |
|---|---|---|---|---|
| 64 | 57, 56, 55 | 58, 56, 57 | 33, 40, 39 | 36, 33, 34 |
| 1,400 | 131, 148, 140 | 133, 129, 132 | 106, 124, 105 | 107, 104, 106 |
| 8,900 | 489, 656, 496 | 499, 488, 496 | 468, 602, 468 | 480, 480, 603 |

The added shift and comparison are lost in the noise.

## On a cluster

Five nodes passed two changes of key in 1.38 million frames, with no rejected frame, election or wrong answer. They were overloaded on four cores, so that run says nothing about latency.
