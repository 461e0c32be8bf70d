# K1241: a stalled voter with the longest log blocks every election

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of K993.

## How it showed

The appliers of two voters were held, the other two standbys missed the last frame, and the primary was killed. Nobody was elected for the 30 s of the hold. One held applier is enough beside a stopped voter.

## Cause

A voter that has left its table to a stalled thread cannot stand, but it goes on logging, and so refuses its vote to a shorter log. `Rescue` gives the tail of a voter without a table to the others, but `Peer::run_rescue` returns early while the table is held. Before K993's fix such a voter hung, with the same outage.

## Fix

A voter whose table is held, and which has refused a candidate for its shorter log, stands after four election timeouts with no primary. It wins as a **courier**: it logs an opening, sends and repairs the log as any primary does, and steps down once a voter that it refused has the opening.
It never opens its epoch, takes no write, and leaves the table alone, so its frames carry no hash. The voter that has its log then wins an ordinary election.

To the others it is a primary that fails before its epoch opens, which the model has always allowed. So no rule of safety is new.

## Test

`StalledThreads.AnElectionGetsPastThoseThatHaveTheLongestLogs` was expected to fail, and now passes. `LongestLogIsHeld.*` and `AFormerPrimaryWithAStalledSequencerGivesUpItsLongerLog` are new in the simulator, and `test_a_stalled_voter_with_the_longest_log_does_not_block_an_election` in the lab.

## Cost

Such a fail-over takes two elections and the wait, which is about 0.2 s with the default timers. A voter is a courier at most once in 120 election timeouts (3 s), since each reign puts off the rescue of voters that have no table.

## Tries and wrong guesses

The tests of K993 elected only among equal logs.

A first test in the lab waited for the last write to be acknowledged, while two standbys were stalled and the other two heard nothing. It was logged on three voters and never acknowledged, in eight runs of eight. That was not traced.

It has been traced since, and is by design: no write is answered before a second voter's table has applied it, and none ran. `AWriteThatOnlySuchStandbysHoldIsAnsweredOnceOneOfThemRuns` shows that, and the answer when a thread runs again.

Two other ways were rejected on paper. A candidate could fetch the tail from the stalled voter, but logs that part would need all of a follower's comparing and cutting, with no primary. A restart costs the voter its seat, and with two such voters leaves too few to elect.
