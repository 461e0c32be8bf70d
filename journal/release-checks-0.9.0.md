# The release checks of 0.9.0

The tester was a model that wrote none of the code. It had four cores of a busy machine, so no time here is a measurement, and most labs had timers 20 to 40 times the default. It found no lost write and no wrong answer.
The checks ran at bd0b6ca6, or on a package of 480329e8, unless they name a later commit. [Earlier bugs' scripts](old-scripts-on-0.9.0.md) have their own entry.

## Upgrading from the real 0.8.0

0.8.0 was built from 21b4d115. `scripts/try-upgrade` passed its ten tests, and again at 067ead4c.

By hand, three writers of 0.8.0's Python library made 138,221 applied writes of six clauses and a put or a removal, on skewed accounts among 100,000 other keys. Meanwhile the primary was killed, and then all five voters. Each writer kept a journal, and "right" below means that 115,003 keys had the journals' values, and that there was no other key.

| After the changelog's steps | Result |
|---|---|
| The folders | They were right before the layouts were adopted. |
| The same writers, with 0.8.0's library | They applied 51,156 more writes through a fail-over, and all seven nodes were right. |
| Three backups, of which one was taken under load, and an archive that both releases wrote | Each rolled forward to the live cluster's hash. With `--until`, the first gave the hash of 0.8.0's last backup. |
| An export | It was imported into a new cluster, adopted, and right. 0.9.0 exported the same rows from 0.8.0's backup. |
| A feed's file and a later cursor | It went on through 149,379 writes, each value followed the one before, and its sums were the journals'. |
| A mirror's file, and a cursor of `changes` | The mirror was right, and the cursor gave exactly the 51,156 writes. |
| `layout check` | It passed the sound book. In a spoilt one it named padded digits, a short text and 2^53. It does not report a user's own key `tidecast:layouts`, which the upgrade left as it was. |
| `serve --check` | It refused `storage.older_writes_by`, and then a virtual machine with no vmclock. It names one fault at a time. |
| Going back | 0.8.0 refused the folder and the archive by their format. Its restore of the backup was right on all seven nodes. |

Three strict pairs of sites were upgraded with such writers. One stopped both sites at once, after two switches and with writes made behind a cut link. The others went one site at a time, in each order. Each then switched, and was right. The last went back, seeded its warm site again, switched, and was right.

The changelog lacked these, and now has them:

- Sites of the two releases copy nothing, in either direction, so the live site's log must last until both are upgraded.
- 0.8.0's libraries can write, but their reads of numbers or binary values, their feeds and their local readers fail. Python's gave an error for each of eight such calls, and never a wrong value. The other languages were not tried.
- The way back did not say to remove the tables, or to seed the warm site again.

A lab of 0.9.0 ends at once if its `--partner` is a lab of 0.8.0, whose status lacks a field. So the mixed pairs ran in 0.8.0's lab, with a wrapper that chose each site's program. That was not mended, since no node is concerned.

The kept files of earlier releases are all opened by tests, and those 29 tests passed:

| Files | Releases | Formats |
|---|---|---|
| Folders and backups | 0.1 to 0.8 | 1 to 6 |
| Archives | 0.4 to 0.8 | 2 to 6 |
| Exports | 0.3 to 0.8 | 1 to 6 |
| A mirror's file and a cursor | 0.8 | The file's version is still 5. |

## The promises

Each promise of 21b4d115 was compared with today's. The changelog has [the six changes](../CHANGELOG.md#promises-that-are-weaker) that weaken one, or what users could count on.

- "No promise assumes ECC memory" was dropped in df88f8b8, when K991 became a limit. It is back, with that limit as its exception.
- The promise about flow control did not mention [K1861](bugs/K1861-crowd-loses-ground.md), and now does.
- No list of changes said that a polling standby waits 12 ms in place of 4.
- Noise in two blocks of a last batch was staged, since it now stops a voter. `inspect`, `recover` and `restore --log` refuse that folder too. With `last-batch` removed from a copy, as the manual says, the last two keep every write before that batch.

All 34 open bugs are in the known issues and the README, and neither names a fixed one. Seven have no marked test, as the known issues say: K43, K498, K992, K996, K997, K1560 and K1611. K240 shares the test of K32.

## The package and a fresh clone

In a fresh clone, `scripts/demo` passed with no wrong answer, and `scripts/package` built the package. The README's example got `STALE` at a load average of over 300, and gave its printed values with the `timers.staleness=20ms` that the README advises.

The package was unpacked, and not installed, so its scripts and units did not run. Outside the checkout, programs in C++, C, Java and Python each sent 500 guarded reservations, and read each applied one through a local reader, while the primary was killed. Each had exactly 400 applied and 100 blocked, and no wrong read. The packaged examples compiled, and the packaged `bench` met its goals at 10,000 writes a second.
A wheel did the same job in a new virtual environment, with no fault. It was built with Debian's setuptools and `--no-build-isolation`, since the machine could not reach PyPI.

## Fresh seeds

All 20,100 seeds ended and passed. So did 1,000 more with `--stalls` at 067ead4c, from 971,000,000.

| Options | Runs | First seed, above 970,000,000 |
|---|---|---|
| None | 5,000 | 0 |
| `--two-sites` | 3,000 | 100,000 |
| `--crashes` | 3,000 | 200,000 |
| `--history 3` | 1,500 | 300,000 |
| `--forgets` | 1,500 | 400,000 |
| `--two-sites --crashes` | 1,000 | 500,000 |
| `--replicas 64` | 100 | 600,000 |
| `--stalls` | 2,500 | 700,000 |
| `--rollout` | 2,500 | 800,000 |

## The torture

Every promise held in all three runs, which had sleeping nodes and `timers.scale` 20. The first two refused half of their reads.

| Lab | Bound | Length | Seed | Acknowledged writes | Reads served |
|---|---|---|---|---|---|
| 6 replicas, with groups | 50 ms | 120 s | 99001 | 231,153 | 614,048 |
| 6 replicas on two networks, with `--crashes` | 50 ms | 120 s | 99002 | 264,348 | 550,916 |
| Two strict sites, with `--power-cuts` | 100 ms | 10 rounds | 99003 | 3,204,685 | 13,082 |

## Planted bugs

All 60 patches apply at 067ead4c. 55 ran, each against the one check that was expected to catch it, and all were caught. To save time, the directed tests were cut down to the likely suites. The sound code passed the same tests and seeds, and the torture's `late-syncs`.

| Check | Bugs, with the first failing seed |
|---|---|
| A unit test | `end-snapshot-early`, `undo-unsorted`, `shard-reads-early`, `undo-skips-removal`, `undo-retires-early`, `undo-keeps-wrong-number`, `trust-old-guess`, `trust-moved-entry`, `stream-uncommitted`, `snapshot-ends-early`, `read-unpublished`, `list-unpublished`, `draft-ignores-add`, `list-twice`, `share-receipts`, `half-write-kept`, `forget-once` |
| Simulator | `trust-arrival` 1, `one-confirmation` 1, `confirm-before-sync` 1, `accept-old-epoch` 3, `ignore-drift` 5, `vote-before-joining` 5, `skip-gap` 8, `vote-for-restored` 10, `reuse-lost-numbers` 11, `vote-for-unrelated` 19, `vote-by-length` 27, `vote-twice` 55, `confirm-from-new-log` 57, `keep-clock-bound` 121, and `resume-on-any-folder` by a crash |
| Simulator, with two sites | `word-past-lease` 7 |
| A directed test | `word-of-unjoined`, `word-of-two`, `word-of-replaced`, `word-from-answer`, `word-commits-on-one`, `stamp-before-commit`, `win-on-old-votes`, `compare-by-history`, `pause-outlasts-truncation`, `pause-at-applied`, `pause-forgets-confirmed`, `forget-good-donor`, `answer-lost-write`, `answer-before-opening`, `keep-half-loaded-table`, `trust-future-stamps`, `keep-ring-full`, `commit-before-opening` |
| Power-cut test | `skip-log-sync`, `skip-vote-sync` |
| Torture | `half-write-published`, and `feed-unacknowledged` with `--only late-syncs` |

`word-past-lease` first passed the directed tests of the voters' word. It needs a strict pair, and `scripts/planted` ran no seed with two sites, so the script now has that check.

## What was not checked

- Five planted bugs change headers, and were too slow to build: `pause-ends-in-snapshot`, `resume-past-table`, `read-past-value`, `ignore-key-end` and `answer-unvouched`.
- No torture or upgrade here had polling nodes, the 1 ms bound or more than six replicas.
- The upgrade ran on no real systemd host, and `scripts/test` was not run in a fresh clone.
