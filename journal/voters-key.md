# A key that only voters hold

## The problem

One key sealed and opened every frame. So whoever controlled any of 64 replicas' hosts could vote, confirm, lead, and give a voter a snapshot of their own making ([K36](bugs/K36-every-replica-can-act-as-primary.md)).

## The options

| Option | Result |
|---|---|
| Sign the primary's frames | Ed25519 took 50 µs to sign and 144 µs to verify, and a replica has 50 µs in all. |
| A second key file for voters | It works, but has its own rotation, and the two files can get out of step. |
| Derive the replicas' key from the cluster key | Chosen. There is still one secret to keep and rotate, and one key id names both forms. |
| Make the second tag over the first tag alone | Unsound. Whoever holds a GCM key can make another body with the same tag. |
| Make it with GMAC over the whole frame | Chosen. It is one more pass, with no encryption, on voters only. |
| A tag for each replica as well | Not built. Eight bytes each is 512 bytes for 64 replicas, which is a third of a small frame, and 4,091 replicas fit no frame. Each tag must cover a digest that resists collisions, so every node would also hash every frame. |
| Disclose each frame's key later, as TESLA does | Not built. A replica could apply a frame only after the delay, which must exceed the worst lag, so no write would show within 50 µs. |

## The rule

A voter believes only a frame with the second tag to be another voter's, and catches up only over a connection that is sealed with the cluster key itself. So the primary names only voters as a voter's donors.

A plain replica cannot check the second tag. Whoever controls one can still deceive the other plain replicas, and slow writers with false reports.
