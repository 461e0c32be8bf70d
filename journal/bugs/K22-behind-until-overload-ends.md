# K22: A paused replica refused until an overload ended

Status: fixed.

## Found by

The project's own journal.

## How it showed

Under an overload, a replica that had been paused and was no faster than the rest never gained on the log.

## Cause

The pace passed over the few that were catching up. An overload holds it at what the others can take, which leaves such a replica nothing to spare.

Behind a full link there were two more causes. Every replica's figure for its link rises until the link is full again, so a share of that figure left the transfer no room. And the transfer made the link drop live frames, which the replica did not ask for. The transfer goes in order, so it then had to bring the whole log a second time.

In 0.6.0 one cause remained. The room was too small for the replica's ring, which filled with live frames before the transfer was done.

## Fix

Catching up and slowing nobody cannot both hold when the log grows as fast as the replica can take it: its backlog then never shrinks. Three designs were built.

| Design | Writers | The paused replica |
|---|---|---|
| It is passed over, as in 0.5.1 | Never slowed | Refuses until the overload ends, unless it has time to spare |
| Any that is far behind in an overload gets room | A third less, even if it needed none | Catches up, unless its link is the limit |
| **Only one that does not gain asks for room** | A third less, only then | Catches up, behind a full link too in most runs |

That was 0.6.0. Since 0.7.0 the primary [sizes the room by the replica's ring](../room-to-catch-up.md), and a replica that keeps dropping live frames turns to a snapshot.

Behind a narrow link, a replica also sends NACKs for the live frames that it loses during a transfer, a few at a time.

Behind full links, writers wait for the pace only in some rounds, since the links' figures keep rising past what they carry. It took waiting in half of them to count as an overload, so room came late, or came and went. A fifth is enough now.

## Test

`test_a_paused_replica_catches_up_while_writers_go_on` has three cases, which all fail on 0.6.0. So do their twins in the simulator, in `PausedBehindANarrowLink` and `PausedWithASmallRing`.
The earlier lab test passed on 0.6.0 in most runs. `room_test.cpp` holds the rule itself.
`Flow.WritersMakeRoomThoughThePaceHoldsThemBackOnlyAThirdOfTheTime` holds that rule. `FullSize.APausedReplicaThatGainsByItselfTakesNothingFromAnOverload` fails if every such replica gets room.
`FullSize.APausedReplicaCatchesUpWhileAnOverloadLasts` and `ALossyReplicaTakesNothingFromAnOverload` hold the rest.

## Cost

During an overload, writers get about a third less for as long as a replica catches up that could not otherwise. Behind a full link they get up to two thirds less, while its ring is full. After a pause of 2 s behind links of 10 MB/s, they fell from 9.4 to about 6.5 MB/s for 4 s.
A replica as fast as the rest slows nobody, and gains 13% of what is written. So after a pause it needs about eight times the pause's length, where it needed three with room.

## Tries and wrong guesses

The first test paused a replica that was as fast as the rest, and passed without the fix: the simulated pace leaves such a node about a tenth to spare. So did the second, whose pause the replica's ring covered: once its gap is filled, it is heeded like any other.

| Try | Result |
|---|---|
| Room, without NACKs for the kept frames | It filled its first gap, never the later ones, and loaded a snapshot after 10 s. |
| The pace is a share of the reported capacities, averaged | That average was 11 to 36 MB/s for links of 10, so in most runs no room was made. |
| Gain is measured by the bytes that are missing | Where CPU is the limit they swing with the ring, and a replica that was gaining asked for room. |
| Room after 128 times `staleness` of overload | The kept frames nearly filled the ring first. It is now 32. |

The slow runs were first put down to a replica that stops asking once it is near. A trace showed one that kept asking for 1.7 s while the primary saw no overload.
