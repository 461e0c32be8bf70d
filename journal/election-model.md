# Checking the election rules with spin

## The problem

Lives, joining and the all-five election go beyond Raft, and were only reviewed on paper. Their bugs need five
voters and several faults in an exact order, which a random simulation rarely draws.

## Making five voters searchable

I did not try message queues, expecting them to be hopeless with five nodes. Four things keep the states few:
logs are paths in one shared tree; nothing refers to a voter by number, so the voters can be sorted after each
step; confirmations take effect at once; and so do syncs, once no crash is left to interrupt them.
`testing/model/README.md` lists the abstractions.

Compiling a verifier took 7 s at `-O2` and 1.6 s at `-O1`, so the 31 searches of the test suite use `-O1`. They
took 42 s on four cores, each within 512 MiB.

## What it found

**Two joined lives of one voter.** A primary seated any unjoined life that had reached the opening record. With
twins `a` and `b`: record 1 names `a`; record 2 names `b`, which joins; `a` has not seen record 2 and is named
again by record 3; then `a` learns that record 1 is acknowledged, and joins by that. Each twin now completes a
different majority, and a deposed primary can still vouch. I suspected it from reading the code, and the model
confirmed it in 221,000 states. My first mend, that the life's own log must not name it, was wrong: the model
found a twin that had not yet received record 1 either. The primary now requires a life to hold the last record
that changed its seat.

**Five bad disks within one campaign** defeat the all-five election, though no more than two voters are ever
unjoined at once. It is stated as a limit in `testing/model/README.md`, not mended: a campaign ends after about a second
unless its candidate is paused, and two voters must lose their disks and rejoin within it.

**A rule that is not needed for safety.** Without the rule that a life syncs its own joining record, two searches
(861,765 and 991,198 states, three bad disks) found nothing. The acknowledgement of that record already puts the
whole log on three other disks. The code keeps the rule, and the model has no switch for it.

Each of the other 20 rules breaks an invariant when it is removed. That check also caught a mistake in the
model: without `only_joined_vote` the start-up election named nobody, and the search passed vacuously.

## One-off searches

These are beyond the test suite. None found an error.

| Bounds | Search | States |
|---|---|---|
| `CAMPAIGNS=1 WRITES=1 BAD_DISKS=2 NEW_CLUSTER` | Exhaustive | 758,825 |
| `CAMPAIGNS=2 WRITES=1 POWER_CUTS=1` | Exhaustive | 4,000,015 |
| `CAMPAIGNS=1 WRITES=1 RESTARTS=2 SEATINGS=2` | Exhaustive | 4,029,128 |
| `CAMPAIGNS=2 BAD_DISKS=2 SEATINGS=1` | Exhaustive | 9,072,566 |
| `CAMPAIGNS=1 TWINS=2 SEATINGS=2` | Exhaustive | 11,881,043 |
| `CAMPAIGNS=1 WRITES=1 POWER_CUTS=1 BAD_DISKS=2` | Exhaustive | 12,043,311 |
| `CAMPAIGNS=2 TWINS=1 SEATINGS=2` | Exhaustive | 13,683,469 |
| `CAMPAIGNS=2 WRITES=1 BAD_DISKS=2` | Exhaustive | 15,979,142 |
| `CAMPAIGNS=1 WRITES=1 TWINS=1 SEATINGS=3 BAD_DISKS=1` | Partial: stopped at 9 GB | 52,240,564 |
| `CAMPAIGNS=3 WRITES=2 SEATINGS=2 RESTARTS=2 BAD_DISKS=2 POWER_CUTS=1` | Bitstate, random order, stopped at 5 minutes | 57,063,611 |
| `CAMPAIGNS=3 WRITES=1 SEATINGS=4 RESTARTS=1 BAD_DISKS=1 TWINS=1 POWER_CUTS=2` | The same | 50,779,567 |

The last three saw a small part of their spaces, and prove little.
