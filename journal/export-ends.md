# Telling an export that was cut short

An export cut at half its length imported as `done`, with 9500000 stored as 950.

| Option | Cost |
|---|---|
| A first line and a last line of their own | The usual answer. Every program that reads 0.3.0's exports row by row would meet two lines that are no rows. |
| A reserved key in the last row | Such programs would load it as data. A file cut before it looks like an old export, so a first mark is needed as well. |
| The count of rows on the first line | Chosen. The export is made from a private copy of the table, so the count is known in advance. |

The count is a third cell of the CSV header, and a field of the first JSON row, so no row changes. It finds a cut between rows. A cut inside a CSV row is found
because every exported row has a line end, and a cut JSON object does not parse. A unit test cuts both formats at every byte. The count does not find a changed byte, which a backup's checksums do.

## Padded cells

0.3.0 stored `a, 1` as `" 1"` without a word, and refused a padded header or key. A padded header now means that the whole file is padded. Under a clean header the spaces may be data, since
Python's `csv` does not quote them, so the import stops and asks for `--spaces`. That refuses some files that used to load. Trimming them would have changed their values silently.

150 variants of three small files, as spreadsheets and Windows save them, gave no silent misreading of a CSV cell. Unicode forms and spaces inside JSON strings are stored as they are, on purpose. Title rows,
extra columns and numbers like `1.0E+07` are refused, with the line and the cause.

## Duplicate keys

`import --check` on 5 million rows (520 MB), user time in three runs on a machine with four times as many busy threads as cores:

| Build | Seconds | Memory |
|---|---|---|
| 0.3.0, which looks for none | 0.28 to 0.51 | 10 MB |
| `absl::flat_hash_set` of 64-bit hashes | 2.56 to 2.85 | 121 MB |
| Linear probing on huge pages, each slot prefetched 16 rows ahead | 0.77 to 1.23 | 109 MB |

The set took 69% of the time. Sorting the hashes at the end would need less memory, and could not name a key or its line.
