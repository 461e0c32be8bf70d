# The release checks of 0.8.0

Some of these ran before the last fixes, so each names its code. The testers were models. The machine was busy, so no time is a measurement. [The figures](figures-0.8.0.md#the-release) has the speed.

## The record of requests

A tester recorded about 49 million requests and 58 million reads at 79bf1b2, while nodes failed, and checked them with a checker of its own. It found no lost write and no wrong answer, and two lesser bugs, [K1270](bugs/K1270-stoplock-was-not-logged.md) and [K1271](bugs/K1271-rot-in-the-promise-went-unnoticed.md).

| Its last pass | Requests | Oldest read | Bound |
|---|---|---|---|
| Polling nodes, under two loads | 12.8 million | 860 µs | 1 ms |
| 64 replicas, with few kinds of request | 637,000 | 559 µs | 1 ms |
| 64 replicas, with every kind | 214,000 | 7.9 ms | 10 ms |
| Two sites | 473,000 | 9.0 ms | 10 ms |
| Two sites | 369,000 | 700 µs | 1 ms |

Four of those runs were repeated with new seeds after the last fix, at 7a0930a: one with polling nodes, both with 64 replicas, and two sites at 1 ms. They judged 2.0 million requests and 10.2 million reads, and every promise that they check held. The machine was busy, so the nodes also refused 8.8 million reads.

The checker caught all 43 falsified records at one site, and 67 of 69 at two. It does not judge values that were read at discarded numbers, nor some of the old site's answers near a promotion.
It did not judge the goals for speed, most timings of elections, or many promises about the libraries, the local reader and limits.

## Fresh seeds

At 79bf1b2, 20,100 seeds ran from 880,000,000, with [the options that 0.7.0 had](release-checks-0.7.0-simulator.md#fresh-seeds), and 3,000 of them with `--stalls`. One failed, which is [K1340](bugs/K1340-a-stray-put-spoiled-a-checkpoint.md), and it passes with that fix.
After the last fix, 25,100 seeds from 890,000,000 and 891,000,000 passed, with the same options.

`NarrowLinks.NorDoesALaterOverload` fails with `SEED=14`, which was not traced.

## Planted bugs

At 79bf1b2, each of the 53 met only the check that had caught it in 0.7.0, and 51 were caught.

- `win-on-old-votes` escaped the directed tests. Its candidate now waits for [a last call](last-call.md), and the scenario had ended before that. The scenario now sleeps through the call, and catches the bug again.
- `trust-future-stamps` escaped the torture, probably because [pings](pings.md) now end such a stale read within the torture's bound. It also passed 600 seeds. `Clocks.AHeldReplicaNoticesAtOnceAndServesAgainAfterOneProbe` catches it.

## The scripts that showed earlier bugs

274 scripts, which are kept outside this repository, ran at 1a23296. Of them, 53 were first adapted to the changelog's steps or given longer waits, and 269 passed.
Four show open bugs: K3, K18, K21 and K32. The fifth needs five checkpoints under way at once, which it could not stage.

## Upgrading and installing

A tester upgraded 40 clusters and 13 pairs of sites from 0.7.0 to 79bf1b2, most of the clusters while they lost disks, and took one pair back. It checked about 285,000 acknowledged writes, and 0.7.0's folders, exports, archives, mirrors and cursors. Formats 1 to 4 were opened only as the kept files of the tests.
It also installed the package into a private overlay, and ran the README's job and programs in three languages from it. The units did not run under systemd.
Its finds are K1290 to K1294. The changelog's steps have changed since, and only `upgrade.py` has followed the new order. It passes at 7a0930a.

## What was not checked

A last tester had 15 minutes for the fixes that came after 79bf1b2, and found nothing. On real nodes it tried those of K837, K904, K990 and K1281 to K1284, and a part of K1271. Nobody but their authors has tried the others.
It judged two replaced tests to be weaker. `StalledWriter` allows 10 s where its expected failure had allowed 200 ms, and `AReplacementThatNeverHeardAnyoneDoesNotDisplaceItsOwn` no longer checks the roster, nor a right date.

The torture ran only as the tests run it. `scripts/demo` and `scripts/test` were not run in a fresh clone.

These leads were not followed:

- Each restart of a voter seems to keep a segment. Five voters stalled after 320 restarts on a lab's disks, perhaps for want of inodes.
- A starting node answers a write that names a book with `STALE`, which a library may report as `rejected`.
- By reading, `import --restart` may resume an import of 0.7.0 whose run has an odd id, and forgetting an import's name may hide a write that the cluster left out.
- By reading, very many promotions could take a cluster that was never restored to `NEEDSBOOK`.
