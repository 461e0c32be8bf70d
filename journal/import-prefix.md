# An import beside other work

## The problem

A model that used 0.8.0 for a trading day imported limits while orders ran. All 200 orders failed as `importing`, since each guards that its own key is absent. And a key that a spreadsheet had turned into `1.23457E+11` was imported in silence.

## The prefix

| Option | Outcome |
|---|---|
| A second key that holds the prefix | Not built. It would change seldom, so readers would never wait for it. But every feed, mirror, export and grant that knows the marker would have to know it too. |
| A word in the marker, after its run | Chosen. Whoever reads only the first eight bytes, as mirrors, finds and exports do, goes on distrusting every missing key, which is safe. So does whoever cannot read the word. |

The price is that a read of a missing key outside the prefix needs the marker at its own number, and each write of the import changes it. Such a read may have to try again, as for any hot key. Beside an import of 1.3 million rows at full speed, in one run, none of 1,370 such local reads was refused, and all 274 guarded orders were applied. Five voters shared two busy cores, and the slowest read took 153 ms.

## Spreadsheets

No rule can tell `7` from a damaged `007`, or a date's serial number from a key. So an export now marks the keys that a spreadsheet would alter, and an import refuses only forms that people seldom choose. `2027-01-05`, `7:12`, `1e5` and `1.0` pass.
An export that still has its digest is not judged by its looks, so older exports load as they did.

The first list was written from memory. Files that a script had saved again, as spreadsheets do, added `01.03.2027`, `14 Mar 2027` and `1234.0`. `2027/03/01` and serial numbers still pass.
