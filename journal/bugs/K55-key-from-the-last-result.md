# K55: a local read's key that lay in the last result

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the clients, commands and tools.

## How it showed

A read whose key was a value of the same reader's last result said that the key was missing, or gave another key's value. A key
from a listing was missed if the node had restarted in between.

## Cause

The viewer keeps only views of its keys, and copied the new values over the last result before it had compared them all. On moving
to a new table, the reader also replaced its lister, and with it the last page. A listing whose prefix lay in the last page had
the same fault.

## Fix

A reader takes turns with two viewers, so a result lasts until the next read has returned. A move keeps the lister's page, and a
listing copies its prefix. The C library passes its keys straight through, so it is fixed too. Java and Python copy their results.

## Test

`ReaderTest.AResultMayNameTheNextReadsKeys` and `ReaderTest.AListedKeyMayBeReadOrListedAfterARestart`.

## Cost

A reader holds two sets of result buffers, and each local read uses the set that the last did not.

## Tries and wrong guesses

None.
