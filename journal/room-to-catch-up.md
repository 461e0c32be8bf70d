# How much room a replica needs to catch up

## The problem

Four replicas had links of 10 MB/s, writers offered more, and one replica was paused for 2 s. In 0.6.0 it still refused 20 s later in three runs of four ([K22](bugs/K22-behind-until-overload-ends.md)). A trace showed this chain:

1. Writers slowed to 7.06 MB/s, three quarters of the 9.5 that the link carries.
2. The transfer got 2.4 MB/s for a gap of 15 MB, so the ring of 32 MiB filled with live frames within 4 s.
3. Later frames were dropped, and had to cross the link again. Above half of the link, the replica could then never gain.
4. It sent NACKs for those frames. Repairs for one node ignore the pace, so 17 to 69 MB/s went into the link, and TCP fell to 0.1 MB/s.
5. The replica saw no gain, and stopped asking for room for 82 s. The snapshot that followed got none.

With only the ring raised to 128 MiB, 0.6.0 served after 6.1 to 6.4 s. So the room has to depend on the ring.

## The rule

A link carries L, and writers take p. The transfer takes `owed / (L − p)`, and the ring fills at `2p − L` meanwhile. It has room for `keeps` more bytes, so it lasts if `p ≤ L / (1 + need)`, where `need = owed / (owed + keeps)`.
Writers get two thirds of that. With a need of zero this is the share that 0.6.0 gave a slow core, so one formula serves both.

In 0.6.0 the follower decided whether to ask (`Chase`), and the primary whether to give (`make_room`). The follower never knew whether it had been given room, so it could give up on room that it had never had.
Now it only reports its backlog, and `flow::Room` on the primary decides. Two constants went, the count of vain spans and the length of the rest, and none came.

A lower share costs writers less in all once the ring is full. At a third of the link they give up two bytes for each that the replica gains, and at two fifths they give up three.

## Options

These are seconds until the replica served, in labs of sleeping nodes. In the third case there is no overload: writers take half of the link, the ring holds 4 MiB, and the pause lasts 3 s.

| Design | Paused for 2 s | For 5 s | Small ring |
|---|---|---|---|
| 0.6.0 | 4.8 to over 20 | Over 20 | Over 20 |
| Only a limit on each NACK | Over 10, in three runs | | |
| A prototype: a share of `0.8 / (1 + need)` on top of `Chase`, that limit, and a snapshot after three spans without gain | 4.7 to 5.1 | 10 to 12 | 6 to 8 |
| `Room` and the limit, with the old rule for snapshots | 3.7 | 11.8 | Over 10 |
| **The same, and dropped frames count towards a snapshot** | 3.7 to 4.2 | 10.8 to 12.3 | 7.9 to 8.0 |

The prototype's share alone also passed the first case, three times in three. Its timer for the snapshot ignored the table's size, so it could have thrown 12 GB away after 0.1 s. The present rule waits until the log has wasted as much as the snapshot would cost.

Writers got 6.4 to 6.7 MB/s during the first case, 4.3 to 4.6 during the second, and all of their 4.9 during the third.

The simulator had missed all this, because its transfers did not pass through a narrow link. They do now. With the default timers, links of 125 MB/s and a pause of 300 ms in an overload, the replica served after 0.6 s there.
The other replicas refused 1 to 2.5% meanwhile, and 4% before the pause. No real lab has run at that rate.

## Tries and wrong guesses

| Try | Result |
|---|---|
| A snapshot unless the distance beyond the ring halves while a table's worth is dropped | A replica that was short of CPU, and gained by itself, took a snapshot on 4 of 5 seeds. |
| Only frames that are dropped behind a link known to be narrow count towards a snapshot | Behind a queue of three frames the small ring's replica still refused after 4 s. Counting those that it had time for, it serves after 2.9 s. |
| NACKs for 128 KiB at a time, behind any queue | Behind a queue of three frames that drew 42,000 repairs. One frame at a time draws 6,100, though it is no sooner done ([K310](bugs/K310-slow-catch-up-behind-a-shallow-queue.md)). |

Sixteen fresh seeds showed two faults at the end of a catch-up. The lab's figures above are from before their fixes.

| Fault | Fix | Its own gain |
|---|---|---|
| Room ended while the transfer's 100 ms still stood in the queue, and the overload left next to nothing to drain it. | The replica reports its backlog until it serves, or its frames are on time. | On that seed it served after 12.0 s, where it had still refused at 14. |
| The other links' figures had risen without bound, so writers overran them when room ended. | The pace rises from what was held, as slowly as a link's figure does. | The others refused some reads on 1 of 12 seeds, where they had on 7. |

Three flaws of the first version were found by reading, and each has a test in `room_test.cpp`. One slow span at the start of a transfer earned room until the end.
The backlog's drop at the start of a snapshot passed for speed, so an outlier could get room. And a replica that fell silent for a span had its rests forgiven.

The lab test passed on 0.6.0 in three runs of four while it paused the replica 2 s into the overload. With the pause after 4 s it failed three of three.
