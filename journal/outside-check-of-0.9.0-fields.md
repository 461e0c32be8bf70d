# An outside check of layouts, tickets and the Python binding

The tester was a model that had written none of this code. It read the code behind each promise, and then staged its leads on labs. It fixed its own finds, and nobody else has checked those fixes.

## Found

- [K1540](bugs/K1540-equals-took-digits-for-an-integer.md): `EQUALS` at an offset took digits for an integer's low bytes.
- [K1541](bugs/K1541-added-field-with-no-size-read-as-empty.md): an added field with no size read as empty.
- [K1542](bugs/K1542-resent-exec-was-told-not-applied.md): a resent `EXEC` got `ERR`. That entry also has a case that remains: a client that reconnects inside a transaction gets part of it applied.
- [K1543](bugs/K1543-layout-dropped-with-keys.md): a layout that had keys could be dropped.

## What held

| Trial | Check |
|---|---|
| Declarations, adoptions, drops and added fields raced with raw writes, typed writes and `MULTI` for 45 s, through hand-overs, kills of the primary and kills of all voters. The layouts changed 8,138 times. | The log showed no misfit under an active layout, no write twice, and no write whose reply said otherwise. |
| Three runs of 1,200 random writes went to 14 random layouts, with awkward names and texts, while fields were added. | A client, a local reader, a mirror and both feeds agreed with a model. Exports as CSV and as JSON Lines gave an empty cluster the same bytes and layouts. |
| 0.8.0 wrote a book with 20 `ONCE` writes, some of kinds that are now refused. It was checked, upgraded, adopted, backed up and restored. | Each resend got its first outcome at each stage. A mirror's file of 0.8.0 gave named fields, and an open local reader followed the restore. |
| A promotion discarded three declarations, and the promoted site gave other names to the same bytes. | No client, mirror or feed used a discarded name, and `site lost` used the old site's. |
| Python wrote through kills of the primary, with 5,574 exceptions from a signal handler, three more threads and 160 forks. | Every sum was exact, and the feed had each write once. |
| `tidecast write` and `tidecast read` ran 889 times through 11 kills and pauses of the primary. | Each write was applied once, and each read showed it. |
| The scripts that showed K3, K10, K18, K1470, K1480 and K1481 in 0.8.0 ran with layouts and tickets. | None showed its bug. |
| The README's example ran as typed, on four busy cores. | Its writes gave the numbers that it states. Its read got `STALE`, as it warns for a busy machine. |

## The tests that changed

These were compared with 0.8.0's by reading, and no bug was planted.

- `StalledWriter` again has 5,000 tries and 200 ms. That is time on the clock, so a starved machine could fail it.
- The torture's checker is unchanged, and its model's range is tighter. Its workload sends nothing that a layout refuses, and neither adopts nor drops one.
- `test_integers.py`, `test_stock_clients.py` and `test_resent_writes.py` lost only cases of calls that are gone, or cases that moved to `test_layouts.py` and `test_named_reads.py`.
- Each deleted test of Python's own networking has a match in `cluster_test.cpp`, but with scripted nodes. No writer now follows one host name through a real switch of sites.
- `test_clients_signals.py` uses real signals. It asks for two chances to strike where it asked for eleven lines, since a compiled call has few.

## Not tried

Real power cuts, a full table, Java, C, TLS and limited logins, Lettuce itself, an import that races with a declaration, and `FIND` under changing layouts. JavaScript's large integers were left to `test_javascript_rounds_no_integer`.
