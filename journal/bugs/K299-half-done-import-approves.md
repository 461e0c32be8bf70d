# K299: a half-done import approved trades

Status: fixed.

## Found by

A review of what the known issues of 0.6.0 left out.

## How it showed

An import was killed after the limits and before the exposures. The README's reservation then took the missing exposure for 0, and approved 250 on an account that had used 1,000 of 1,000.
Reads gave nil for that key, `ABSENT` held, and listings left it out. The guide also told limited users to export with `--half-loaded`, which turned that check off.

## Cause

The marker `tidecast:import` said `loading`, but only `export` looked at it. Every other program had to remember to, and the project's own examples did not.

## Fix

While the marker says `loading`, no key passes for absent (`table/import_marker.hpp`). Absence is learnt in three places, and each now looks the marker up: the viewer, which serves every read;
the lister; and the sequencer, for any clause but `PUT`. A prefix's export always carries the marker's first eight bytes, so it needs no grant for it.

The marker is an ordinary entry, so fail-overs, snapshots, backups and restores needed no change. It is verified like any other, so damage cannot make it pass for `done`.
The refusal uses no patience, and the libraries do not pass a node over for it. Otherwise a few misses would delay the reads of other keys, and drive readers to the voters.
`status` warns of an unfinished import, and says how to resume or abandon it. The metric `importing` has an example alert. It was at first 0 on any node that refused reads, which would have reset that alert, so it now needs only a whole table.

## Test

`ImportTest`, `Sequencer.NoClauseTakesAKeyForAbsentWhileAnImportIsUnfinished` and `test_unfinished_import.py`.

## Cost

A read of keys that exist tests one flag of its own for each group of up to 48 keys, and a drafted write of them does nothing new. A miss, a page of a listing, and `ABSENT` or `DEFAULT` on a missing key each take one more lookup. None of this was timed.

During an import into a serving cluster, no program can create a key with `DEFAULT`, or pass an `ABSENT`. So that a typing mistake cannot start such a stop, every file is now checked before its first row is sent, which parses it twice, as only exports were before.
These are the seconds for three imports by each release in turn, with five voters on the same four cores, and their folders in memory.

| File | 0.6.0 | With the check | The check alone |
|---|---|---|---|
| 500,000 CSV rows of 400 bytes | 1.78, 2.06, 1.90 | 2.11, 2.00, 2.09 | 0.22, 0.22, 0.25 |
| The same in JSON Lines | 1.77, 2.38, 1.94 | 2.23, 2.48, 1.97 | 0.18, 0.17, 0.15 |
| 2 million CSV rows of integers | 1.98, 1.73, 1.79 | 2.45, 2.38, 2.03 | 0.60, 0.70, 0.57 |

Nothing is refused during the check. A file that does not fit the page cache is also read from its disk twice, which was not timed.

## Tries and wrong guesses

These were dropped on paper.

| Option | Why not |
|---|---|
| Refuse only if the table was empty when the import began | New accounts that are loaded into a serving cluster have the same bug. One test key would also turn the rule off. |
| Let a request through if it names the marker | It would need to act on the value too, which the server cannot see. |
| A flag in the table's header | It saves the lookup, but every apply, rewind, snapshot and restart must keep it exact, and it needs a check of its own. |
| Refuse every read | It stops a serving cluster for the sake of keys that most checks never name. |
| End the refusal when the importer has been silent for a while | The keys are still not loaded. |
