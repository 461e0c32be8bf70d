# Planted bugs

A check that has never failed proves little. Each patch in `testing/planted/` is a small bug, and `scripts/planted`
runs the checks on each. Each of the 60 has been caught by at least one check. The results for [0.7.0](release-checks-0.7.0-simulator.md#planted-bugs) and [0.9.0](release-checks-0.9.0.md#planted-bugs) are with those releases' other checks.

## Results for 0.6.0

Each bug was run against the check that was expected to catch it, on the last commits before the release. The sound code passed the unit and directed tests, and seeds 1 to 2,000.

| Check | Bugs, with the first failing seed or the torture's check |
|---|---|
| A unit test | `undo-skips-removal`, `undo-keeps-wrong-number`, `undo-retires-early`, `read-unpublished`, `list-unpublished`, `snapshot-ends-early`, `stream-uncommitted`, `draft-ignores-add`, `trust-old-guess`, `trust-moved-entry`, `ignore-key-end`, `half-write-kept`, `forget-once`, `list-twice`, `share-receipts`, `read-past-value` |
| Simulator | `confirm-before-sync` 1, `one-confirmation` 1, `reuse-lost-numbers` 1, `trust-arrival` 1, `vote-by-length` 1, `vote-for-restored` 6, `skip-gap` 8, `accept-old-epoch` 8, `ignore-drift` 18, `vote-for-unrelated` 27, `keep-clock-bound` 88, `vote-before-joining` 108, `resume-past-table` 163, `vote-twice` 616, `resume-on-any-folder` by a crash, `confirm-from-new-log` 1 |
| A directed test | `answer-before-opening`, `answer-lost-write`, `answer-unvouched`, `commit-before-opening`, `forget-good-donor`, `keep-half-loaded-table`, `keep-ring-full`, `win-on-old-votes`, `compare-by-history`, and the four that begin with `pause-` |
| Power-cut test | `skip-log-sync`, `skip-vote-sync` |
| Torture | `half-write-published` by `atomic`; `trust-future-stamps` (with `--only bad-clocks`) by `fresh` |

- **The script first reported ten false catches.** It stops at the first failed assertion, and a test of an open bug fails one on purpose. `expect_open_bug` now keeps that from stopping the run, and the ten were run again.
- **`confirm-from-new-log` is new.** The simulator's check that a start never takes a half-made folder for a whole one compared the old log's end with itself, and could not fire. It now also counts what the voter has confirmed since, and so catches this bug, which had passed the directed tests and 2,000 seeds.
- **`vote-twice` has become rare**: its first seed was 21.
- **The bugs whose files had changed since were run again at the end**, and their first seeds have moved. `win-on-old-votes` then escaped the directed tests: with another random wait, its scenario's candidate gave up before it had the votes.
  The scenario now pauses the candidate sooner, and checks that it still stands. The bug again makes it lose an acknowledged write.

## Results for 0.5.0

Each bug was run against the check that was expected to catch it, on b7cd311 and the commits just after it. The sound code passed the unit
and directed tests, seeds 1 to 2,000, the power-cut test and the torture. Twelve bugs are new, and are in bold. `trust-old-preview` and
`retire-before-applied` are gone, with the previews and the overlay of pending writes.

| Check | Bugs, with the first failing seed or the torture's check |
|---|---|
| A unit test | **`undo-skips-removal`**, **`undo-keeps-wrong-number`**, **`undo-retires-early`**, **`read-unpublished`**, **`list-unpublished`**, **`snapshot-ends-early`**, **`stream-uncommitted`**, **`draft-ignores-add`**, **`trust-old-guess`**, **`trust-moved-entry`**, **`ignore-key-end`**, `half-write-kept`, `forget-once`, `list-twice`, `share-receipts`, `read-past-value` |
| Simulator | `confirm-before-sync` 1, `forget-once` 1, `ignore-drift` 1, `one-confirmation` 1, **`read-unpublished`** 1, `reuse-lost-numbers` 1, `skip-gap` 1, `trust-arrival` 1, **`draft-ignores-add`** 2, `vote-for-restored` 6, `accept-old-epoch` 7, **`snapshot-ends-early`** 13, `vote-twice` 21, `resume-past-table` 24, `resume-on-any-folder` 29, `vote-by-length` 35, `keep-clock-bound` 75, `vote-for-unrelated` 125, `vote-before-joining` 152, `commit-before-opening` 706 |
| A directed test | `answer-before-opening`, `answer-lost-write`, `answer-unvouched`, `commit-before-opening`, **`forget-good-donor`**, `keep-half-loaded-table`, `keep-ring-full` |
| Power-cut test | `skip-log-sync`, `skip-vote-sync` |
| Torture | `half-write-published` by `atomic`; **`read-unpublished`**, **`list-unpublished`** and `trust-future-stamps` (with `--only bad-clocks`) by `fresh` |

- **Three of the new bugs needed new tests.** `trust-moved-entry` needs a compaction between two clauses of one write. `ignore-key-end` needs
  a wrong guess that names a key with the same first 32 bytes, which random keys never give. `stream-uncommitted` needs a primary to step
  down while a client takes its snapshot, and it passed a minute of the torture.
- **The unit tests became a check, since the simulator sees little of the table's inside.** Seeds 1 to 500 pass the three bugs in the undo log, the two about
  compactions and `list-unpublished`. The likely reason for the first three is a second defence: a node that finds wrong totals after
  taking writes back loads its table again.
- **`commit-before-opening` has become rare**: its first seed was 26, and is now 706.
- **The 43rd bug, `pause-forgets-confirmed`, came from [the second outside check](outside-check-0.5.0.md#again-after-the-last-fixes).** A directed test catches it.
  `pause-at-applied`, `pause-outlasts-truncation` and `pause-ends-in-snapshot` passed that check's tests, and now have a scenario each.

## Results for 0.4.0

Each bug was run against the check that was expected to catch it, on commits from c81b273 to b26a00b. At c81b273 the sound code
passed the simulator's seeds 1 to 2,000, which include every seed below, and the other three checks.

| Check | Bugs, with the first failing seed or the torture's check |
|---|---|
| Simulator | `confirm-before-sync` 1, `forget-once` 1, `half-write-kept` 1, `ignore-drift` 1, `one-confirmation` 1, `trust-arrival` 1, `accept-old-epoch` 3, `retire-before-applied` 3, `reuse-lost-numbers` 4, `vote-for-restored` 6, `skip-gap` 8, `resume-past-table` 10, `resume-on-any-folder` 13, `commit-before-opening` 26, `vote-by-length` 55, `vote-for-unrelated` 91, `answer-unvouched` 138, `trust-old-preview` 213, `keep-clock-bound` 231, `vote-before-joining` 417, `vote-twice` 463 |
| A directed test | `keep-ring-full`, `keep-half-loaded-table` |
| Power-cut test | `skip-log-sync`, `skip-vote-sync` |
| Torture | `half-write-published` and `read-past-value` by `replay`, `share-receipts` by `fenced`, `list-twice` by `listing`, and `trust-future-stamps` by `fresh` (with `--only bad-clocks`) |

Planting showed four things about the checks themselves.

- **A pinned seed does not keep a bug.** The test for `keep-ring-full` replayed one seed. New faults redrew every seed's
  scenario, and the test then passed with the fix removed, as did seeds 1 to 2,000. It is now a directed test.
- **A second defence can hide the failure of the first.** With `vote-for-restored` a stranger won the election, but its voters refused its
  snapshot, so nothing was lost and the torture passed. The torture now also fails when a node of another cluster leads.
- **A catch means nothing unless the sound code passes.** For a while one directed test failed without any bug, and seemed to catch
  three. Later seed 606 did the same for another four. It imposed a loss of 15% on each of two networks, which costs only 2% of the
  frames, and expected the primary to give way. Run `none` first.
- **Random faults seldom meet in a short window.** `keep-half-loaded-table` needs a voter to stop cleanly while it loads a snapshot. It
  passed seeds 1 to 2,000 and every directed test, until one was written for that moment.

The torture's new rounds also found two real faults within minutes. Catch-up dialled only the first of two networks, and a read
of over 1 MiB got an error while a deleted table was being made again.

## Results for the first 17

Measured at 9d4ae29, on two cores of a heavily loaded machine, so times are rough. The simulator tried seeds 1 to 2,000
in hundreds (33 to 40 s for all). The torture ran once for each bug: seed 1, 60 s, all rounds, 7 nodes, 15,000 writes a
second, `timers.scale` 10 and a 5 ms bound. A dash means that the check ran and found nothing. The sound code passed all
three checks.

| Bug | Simulator: first seed, time, finding | Torture: time, check |
|---|---|---|
| `one-confirmation` | 1, 1 s: invariant 6, applied when only two voters had held it | 25 s, `quorum` |
| `confirm-before-sync` | 2, under 1 s: invariant 1, revealed when only one voter had synced it | - |
| `skip-log-sync` | - | - |
| `skip-vote-sync` | - | - |
| `trust-arrival` | 1, under 1 s: invariant 3, would serve until 1.49 ms after the next write | 3 s, `fresh` |
| `ignore-drift` | 67, 2 s: invariant 3, would serve until 1.40 ms after the next write | - |
| `accept-old-epoch` | 1, 2 s: invariant 5, took a frame of an earlier epoch | 50 s, `once` |
| `skip-gap` | 11, 2 s: invariant 3, would serve until 5.6 ms after the next write | 37 s, `replay` (with the last change below) |
| `vote-before-joining` | 21, 3 s: invariant 1, elected without an acknowledged write | 53 s, `once` |
| `vote-twice` | 239, 5 s: invariant 5, a second primary of one epoch | - |
| `vote-by-length` | 60, 2 s: invariant 4, replaced a write and does not refuse its number | - |
| `commit-before-opening` | 224, 14 s: invariant 4, one number committed in two epochs | - |
| `reuse-lost-numbers` | 15, 3 s: invariant 4, one number committed in two epochs | - |
| `answer-unvouched` | 75, 1 s: invariant 6, answered from a state older than the request | 34 s, `quorum` |
| `half-write-published` | - | 12 s, `replay` |
| `half-write-kept` | 1, under 1 s: invariant 2, holds a wrong value | 2 s, `atomic` |
| `forget-once` | 1, 1 s: invariant 2, an outcome that is not the model's | 3 s, `once` |

The two missing syncs fail `CrashTest.EveryStepLeavesTheStateBeforeOrAfter`, in 10 and 9 s. Without the log's sync,
the folder that a power cut leaves is refused: "the batch at byte 4096 is not valid, and others follow it". That test was
run only on the three bugs about syncs, and passes `confirm-before-sync`, which lies above it.

A lost acknowledged write tends to show in the torture as `once`, not `durable`: its client sends a later request and gets
`OUTOFORDER` long before the final state is read.

## What the torture missed at first

Three bugs that a client can see passed the first torture. In each case the faults were lacking, not the checker.

| Bug | Why it passed | Change |
|---|---|---|
| `accept-old-epoch` | It follows an old primary only when it hears no other, and no round arranged that. | The round `returning-primary`. Among four chosen rounds it failed `fresh` in 10 s, with a read 834 ms stale. |
| `answer-unvouched` | Under load some write is always unacknowledged, and the guard's answer waits behind it. | The round `idle-primary-alone`. |
| `skip-gap` | The planted code left no trace of having run: a receive ring outlasts a short pause, and long gaps tend to span an election. | `stale-replica` now starts by cutting a plain replica off for 1.5 s. |

The first two drafts of `skip-gap` jumped only gaps that had left the retransmit buffer. When they passed, the guess was
that a replica had skipped and then quietly reloaded. The nodes' logs showed no reload, so the fault lay with the patch.
The script has kept those logs since.

## What remains

- **No check can be dropped.** The simulator has no threads and no real files, so it misses a number published in the
  middle of a write, and both missing syncs. Killing a process loses nothing that it has written, so the torture misses
  every bug about syncs. All its nodes share one clock, so it misses drift.
- **Four bugs in the election rules are caught by the simulator alone**, the rarest first at seed 239. A sweep of 100 seeds
  would miss two of them. For two candidates in one epoch, or a commit that a restart undoes, the torture's minute of about
  30 primaries is too few.
- **The torture saw `skip-gap` through the node's own `hash_mismatches`**, not in a read: the replica refused reads and
  reloaded. A write that does not fit the table also causes a reload, but is not counted there by itself.
- A torture's seed does not replay, and each cell above is one run. `vote-before-joining` took 27 s once and 53 s once.
