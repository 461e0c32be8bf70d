# K867: with both sites named, the tools used the warm one

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

With the warm site first in `--server`, `backup` used the live site and `archive` the warm one, so the restore was refused. `changes` and a second `import` failed.

## Cause

Those commands took the first primary that they met.

## Fix

`archive` and `changes` choose as the other commands do, with `choose_server`, and then stay with that cluster. An existing archive looks for its own cluster. A new one refuses a warm site while another named server cannot be asked. `import` asks only a live primary.

## Test

`test_an_archive_begins_at_the_live_site_and_stays_there`, and the rows for `changes` in `test_finding_nodes.py`.

## Cost

None.

## Tries and wrong guesses

None.
