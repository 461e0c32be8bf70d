# K265: `ONCENAMES` gave an empty or partial list as the node began to reload

Status: fixed.

## Found by

The outside check of 0.6.0, on clients' names.

## How it showed

A replica had 2,000 names, and a bit of its header flipped. In 65 such flips, 11 replies were empty and one had 1,196 names, with no error.

## Cause

The command saw that the node served, and only then, on a new thread, noted how often the table had been cleared. A reload that began between the two went unseen.

## Fix

The count is noted first, and a table is withdrawn before that count rises.

Backups, exports and checkpoints have no such gap. They end only at a turn in which the table is whole, and every reload aborts them before that.

## Test

`Commands.AListOfNamesIsWholeOrRefusedAsAReloadBegins` fails without the fix. The finder's script passes.

## Cost

None.

## Tries and wrong guesses

None.
