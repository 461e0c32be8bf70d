# Loading a book

## The problem

An import of 30 million rows must survive its own death and a fail-over, must never skip a row, and must not let a
risk check mistake a row that is not loaded yet for a flat position.

## Where the progress lives

Only the last option was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| A file beside the input | It is wrong after a restore, and readers cannot see it. |
| `LASTONCE` of a name made from the file's hash | It needs a pass before the first write, so no pipes, and mending one row makes it another file. Two runs would also share numbers: one's batch `n` is refused as a different body, its batch `n + 1` is then accepted, and there is a hole. |
| A marker key, set by every batch | Chosen. It costs three clauses a batch. |

The marker holds a count and a digest of the decoded rows, so a mended or re-saved file resumes and a different one
does not. Each run has its own `ONCE` name, and guards every batch on its name in the marker.

## Exports and spreadsheets

Plain base64 is no defence against formulas, because it can start with `+`. Stripping a leading `'` from every
CSV would damage other people's files. So the header says whether cells are escaped.

## Measurements

Five voters in one lab on 20 cores and one disk, sleeping when idle, with `timers.scale` 10. Values were 400 random
bytes in base64. **Other work kept the load average between 50 and 100 throughout**, so these are poor bounds.
Five tables of 30 million rows need 69 GB of memory, which was not available.

| Command | 5 or 6 rows | 5 million rows |
|---|---|---|
| `import --check`, CSV | 10 ms | 1.6 s |
| `import` | 19 ms | 9.5, 10.9, 14.8 and 17.5 s, of which 3.3 s is the importer's CPU |
| `backup` | 27 ms | 2.3 s |
| `export` | 22 ms | 7.7 s as CSV, 5.0 s as JSON Lines |
| `changes`, a million rows | | 1.0 s as JSON. As text 6.4 s, then 2.5 s with an escape table (user time 5.2 s, then 0.7 s). |

- **The minute is not shown.** The best run scales to 57 s and the worst to 105 s. The importer's own work scales to 20 s.
- A run of 30 million rows over 2.5 million keys, from a pipe, was stopped unfinished at 100 s.
- I guessed that the 4 MiB in flight was the limit. With 16 MiB, runs took 16.1 and 12.3 s, alternating with 9.5 and
  14.8 s. That is noise, and the window stayed.
- With yielding threads and default timers it took 13.1 s, and went through an election.

### Lag during a backup

`tidecast bench` at 50,000 writes a second on 7 nodes and a million keys, while one replica gave copies back to back to a
file on the voters' disk. Lag is `sequence_to_serve_us` over all replicas, the donor included. In the later rounds of
two runs the baseline itself refused 31 to 90% of reads, so only the first rounds say anything:

| Meanwhile | Lag p50 | Lag p99 | Refused | Acknowledgement p99 |
|---|---|---|---|---|
| Nothing, twice | 377 and 356 µs | 655 and 598 µs | 0.4 and 0.1% | 1.6 and 1.5 ms |
| `backup` | 393 µs | 1,212 µs | 3.5% | 51 ms |
| `export` | 336 µs | 582 µs | 0.2% | 41 ms |

The median did not move. Acknowledgements did, probably through the shared disk, but the run meant to separate that was
lost in noise. The next `backup` round refused 87%, and the baseline after it 90%.

### Checkpoints fall behind an import

In the 100 s run no checkpoint finished, and the lab's folder grew to 69 GB for tables of 1 GB. A shorter run with the
swallowed error printed showed why: on every voter, the attempt fell 256 MiB behind the writes after 0.5 to 1.6 GB, and
began again. Nothing slows writes for a checkpoint, so the log grows until the import ends. [Since fixed](checkpoints.md).

## Thirty million rows in a minute

`benchmarks/bulk ROWS` on a 32-core VM that ran nothing else: five polling voters on one disk, default timers. Times are in seconds.

| | 3 million rows, 0.1.0 | 3 million, 0.2.0 | 30 million, one run |
|---|---|---|---|
| `import` | 4.9, 4.1, 3.7 | 3.0, 3.5, 3.0 | **57.6** |
| A voter's restart | 2.0, 2.0, 2.0 | 1.0, 0.7, 0.7 | 6.1 |
| `export` as CSV | 4.1, 4.1, 4.6 | 3.0, 3.2, 2.7 | 81.9, of which 55.5 in the kernel |
| `export` as JSON Lines | 3.9, 3.8, 3.0 | 2.2, 2.5, 2.7 | 33.9 |
| `backup` | 1.4, 1.5, 1.3 | 1.6, 1.5, 1.3 | 11.1 |
| `restore` | 1.8, 2.0, 1.5 | 1.6, 1.7, 1.3 | 14.4 |

The large run had the logs on the disk, and the input and outputs on a tmpfs, since the disk could not hold both. Its first export was
also the first to touch that memory, which probably explains the kernel's share. It came before the last two changes below:

- [Huge pages](log-on-disk.md#bandwidth) for the log's writes, and [no checkpoints](checkpoints.md#none-while-the-table-only-grows).
- 8 MiB in flight. For 4 million rows, 4, 8 and 15 MiB took 5.1, 4.6 and 4.8 s, once each. The importer's one thread is busy for most of that.
- Exports were the slowest, so their rows are now formatted and written on other threads.

The restart also gained from faulting the table in on all cores. So the minute is met once, narrowly.

## Untidy files

Of 77 generated variants of two samples, none was misread. Byte-order marks, CRLF, other separators and blank lines
read like the originals. Title rows, extra columns, padded cells and CR line ends are refused with their line and cause.
Padding is not trimmed, because keys and values are bytes and a space may be meant.

A second pass had 115 variants of three samples. It added Excel's `sep=` line, and better messages for titles and extra columns. Decomposed
accents are stored as they come, which is right for bytes, and is now documented.

## What the check for duplicates cost

`import --check` on 3 million short rows took 0.9 to 1.3 s as CSV, against 0.44 to 0.49 s for 0.3.0 in the same minute. A third of that went to the new table
of keys' hashes and its page faults, and a tenth to validating UTF-8 in each cell. The table is now filled on a second thread, cells of ASCII skip the
validator, and a line without quotes is not copied. These were not timed apart. Letting the parser run further ahead while the table grows gained nothing.

| Seconds, three runs | 0.3.0 | Now |
|---|---|---|
| CSV | 0.35, 0.37, 0.32 | 0.34, 0.33, 0.42 |
| JSON lines | 0.37, 0.34, 0.34 | 0.50, 0.78, 0.40 |
