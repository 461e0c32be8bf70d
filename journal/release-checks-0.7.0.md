# The release checks of 0.7.0

The tests run the code in its build folder, on new data. A user has older data, an older cluster, a fresh clone or the package. These checks cover that difference.
[The outside check](outside-check-0.7.0.md) covers the promises, and [figures-0.7.0.md](figures-0.7.0.md) the speed. Everything here ran on three cores of a busy machine, so no time is a measurement.

## Stored files

| Files | Written by | Result |
|---|---|---|
| Folders and backups | 0.1 to 0.7, which is formats 1 to 5 | Each passes `inspect`, restores to the recorded hash, and starts a cluster with every value. |
| Archives | 0.4 to 0.7, which is formats 2 to 5. Format 1 had no archives. | Each rolls its backup forward to the last write. |
| Exports, as CSV and JSON Lines | 0.3 to 0.7 | Nine of the ten files import whole as they are. |

The tenth is the CSV file of 0.3.0, which holds the key `key` with the value `value`. That release wrote the row just as it wrote a header, so `import` refuses the file as two that were joined. It imports whole after the edit that `src/legacy/README.md` now gives.

The kept files of format 5 were written before the fix of [K750](bugs/K750-a-shared-sync-passed-for-torn.md), which changed when `last-batch` is synced. They were written again after it, and compared.
Both sets have the same files, sizes, versions, positions and state hashes. `inspect` shows only other ids and times, and `last-batch` differs only in its salt and checksums. So the kept files stand.

## Upgrading and installing

These ran on commit d908d4d3, except the installs from git, which ran on 380310c3.

| Check | Result |
|---|---|
| `scripts/try-upgrade`, from a build of 12b6f23 | All 7 cases pass: a stop and a kill under checked load, the way back, older files and commands, an unfinished import, an archive, and an older local reader. They follow the changelog's steps 1 to 6, but for `serve --check`. Steps 7 and 8 were not run. |
| `scripts/demo` in a fresh clone | It builds, shows its five failures, and finds no wrong answer. The Debian packages that it needs were installed already. |
| `scripts/package` in that clone, and `apt-get install` | The package was installed into a private overlay, with the checkout hidden. `apt-get purge` left nothing under `/usr`. The units did not run under systemd. |
| The main job, from that package | The README's commands give the README's answers. The guide's Python, Java and C++ examples each reserve 250 under one limit, and its C example reads locally. After a kill of the primary, a fourth reservation fits and a fifth is refused. A short `trading` run has no wrong answer. |
| CMake's `FetchContent` from a `file://` URL | The guide's example builds, and writes to a lab. |
| pip from that URL | **The guide's exact command could not finish.** It cloned the commit, but the machine reaches no package index, from which pip fetches setuptools. `test_git_installs.py`, which builds with the system's setuptools, passes. |

The demo said that the primary was "killed with SIGKILL", and then reported a fail-over of 256 ms. In this release such a kill sends a death notice, but the demo stages a silent one, and on shared cores it lengthens the standbys' wait. Its heading now says both.

## The scripts that showed earlier bugs

Each of 171 scripts, which are kept outside this repository, stages one bug through the product's own commands. They ran on d908d4d3 with one core each, and 154 passed. None of the other 17 shows a new loss or wrong answer.

| Scripts | Why they did not pass | What followed |
|---|---|---|
| 4 | They show K3, K15, K18 and K32, which are [open](../docs/known-issues.md). | Nothing. |
| 1 | [K21](bugs/K21-two-slow-disks-block-election.md)'s asks that writes return within 2 s of a kill, with two disks whose syncs take 500 ms. They took 3.1 s, and 2.3 s on three cores. | **It still fails.** That is the measured cost of [K750](bugs/K750-a-shared-sync-passed-for-torn.md)'s fix. Release 0.6.0 took 13 to 18 s. |
| 3 | They size a tmpfs for the smaller table of 0.6.0. | Copies with the guide's present size pass. |
| 4 | They use a command as in 0.6.0: `LOG`, `recover` without `--node`, `import` of a pipe without `--rows`, and `changes --log` for a write that the folder does not show to be committed. | Copies that follow the changelog pass. |
| 1 | [K60](bugs/K60-old-key-still-gets-writes.md)'s could not stage its lossy replica on one core. | It passes on three. |
| 4 | They could not stage their cases on 0.6.0 either. | The tests below stage them. |

| Case | Its test |
|---|---|
| Values shrink while a full table's checkpoint is written | `FullTable.LoadsItsCheckpoint`, and `test_crowded_checkpoints.py` for the files that 0.5.1 left |
| A cold start with one full disk | `test_five_voters_start_once_the_one_with_a_full_disk_has_room` |
| A damaged link between holes | `DamagedHoles`, and `Damage.ScrubFindsAnyFlippedBitOfAHolesLinks` |
| A `PUT` of the very bytes that damage left | `test_a_put_of_the_very_bytes_that_damage_left_reaches_every_node`, which is new |

## Untidy input

Each kind of input file was saved again as editors and spreadsheets save it, with one change at a time. Imports and fills went into a lab, whose keys and values were then compared.

| Input | Variants | Misread or crashed |
|---|---|---|
| Two CSV files, and JSON Lines | 149 | None |
| A list of hosts, and settings for `configure` | 36 | None |
| `node.toml`, `passwords`, the cluster key and a certificate | 71 | None crashed. These went only through `serve --check`, so a misreading could not show. |
| The example position keeper's fills | 12 | One crashed under an ASCII locale. |

Each kind was also tried with a byte-order mark, and the position keeper then booked a fill under a wrong key. Both of its faults are [K776](bugs/K776-a-byte-order-mark-in-an-account.md), which is fixed.

Two kinds of variant gave other keys with no warning, and were left so. Decomposed accents are stored as they are, as the guide says. A spreadsheet's row of totals becomes the key `Total`, which nothing can tell from a key that was meant.

## The manual and the code

Reading the manual found two stale passages. One sent an operator to the cluster's `changes` for a misfit, which only a voter's folder still shows. The other gave the full-size table's file as 14.3 GB, where `serve --check` now asks for 15.4 GB.

A search for repeated code found 52 pairs of six lines or more in 1,534 files, and only four were the same to the letter. One was the start of three simulator fixtures, which is now `Trial::start_quietly`.
The other three stay: the torture's own list of verbs, which must not come from the product, an overload in two public headers, and a fixture of five lines.
