# The last call

## The problem

Three voters that started from old copies of their folders elected a primary that lacked acknowledged writes ([K990](bugs/K990-three-old-folders.md)). A running replica that held those writes then reloaded its table, and so destroyed the last copy.

## The options

| Option | Outcome |
|---|---|
| Compare with the last write in the replicas' probes | Not built. Without a primary those come once a second, and an election takes 25 ms. A replica may also hold a write that was never acknowledged, which a power cut may lose, so ordinary cold starts would stop. |
| Wait for every replica on the roll | Not built. One dead replica would stop each cold start, and an old folder has an old roll. |
| Replicas answer every request for votes | Not built. In an ordinary fail-over, a standby that is behind would draw an answer from each of them. |
| Replicas answer only a candidate that has all five votes | Chosen. It costs a fail-over nothing, and a cold start 100 ms. |

A node that misses the call cannot stop the election. So it also refuses to cut its log below what it knows to be acknowledged.

What a node knew at first lived only in its memory, and in a plain replica's kept table. It is now [on that replica's disk](witness.md).
