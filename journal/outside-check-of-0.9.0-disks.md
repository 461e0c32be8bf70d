# An outside check of 0.9.0's disks, witnesses, holds and checksums

A tester that wrote none of this code had about half an hour. It is a model. It read the changes since 0.8.0, and then staged cases on the real programs, on busy cores. Nobody else has checked its two fixes.

## What it found

It lost no acknowledged write, and got no wrong answer.

- [K1520](bugs/K1520-damaged-first-sum.md): a damaged first request made a library call its node too old.
- [K1521](bugs/K1521-noise-of-two-power-cuts.md): the noise of two power cuts passed for damage.
- One test of `upgrade.py` failed, because it gave `machine.never_held` to 0.8.0.

By reading, one rare refusal remains. A small batch is written with zeros behind it. If the next batch shares its sync, one cut can leave noise from each write in two blocks of that batch.

## What it tried

| Case | Result |
|---|---|
| 24 power cuts of ext4 under two labs with small logs, some after a handover or with paused standbys | Every acknowledged write was kept, and no node reported damage or objected. No cut tore a batch. |
| A witness file of another cluster, with and without `cluster_file` | The replica served. |
| A witness on a disk that was read-only, or that lost power | The replica served, and `status` named the read-only one. Filling the disk did not make the write fail, so that case is untested. |
| A hold that shows, on a replica that was cut off | `READ`, `LIST`, `LAYOUTS`, `CHANGES`, `DISCARDS` and the local reader refused, and `EXPORT` waited. |
| 60 random pipelines of most commands, with sums | Each reply had its request's sum. |
| One flipped bit in the Python library's requests (580 tries) and replies (320) | Apart from K1520, the call was right, or failed on broken framing as documented. |
| The rest of `upgrade.py`, from 0.8.0 | It passed. |

It only read the fixes of K128 and K1470 to K1472. It did not stage two sites, TLS, logins, retirements, restores with a witness, or a real hypervisor.

## Whether the changed tests are as strict

| Test | Verdict |
|---|---|
| `test_power_cuts.hpp` | It was weaker, and now tears as in 0.8.0 again. A start may refuse noise in two blocks of a write, and no other tear. That verdict is weaker than 0.8.0's, and must be, since those are the bytes of K171's damage. |
| The tests of K128, and `NoLastBatchIsLeftOutInSilence` | They are stricter, but an old folder without its first spare is now refused on purpose. |
| `test_old_copies.py` | It is stricter. Its fixture waits for the witness's file. |
| `AReplacementThatNeverHeardAnyoneDoesNotDisplaceItsOwn` | It is as strict as at first, with the roster and a right date, and has two more dates. |
| `upgrade.py` | It lost two tests of 0.7.0's dates, and a check of `NEEDSBOOK`, which need that release's program. `test_date_steps.py` covers such dates with stored files. |
| The simulator's holds | The oracle is stricter, since it excuses no hold that shows. Hidden holds strike half as often. |
| `test_clocks.py`, and the relays and mock nodes | They are as strict. |
| The timed tests | Each judges a rate or a latency. But two tests of `test_lag.py` also check that the bounds of lag are true, and `test_narrow_links.py` that a replica catches up at all. No required test on real nodes replaces those. |
