# K63: an empty voter advised emptying the voters that held the data

Status: fixed.

## Found by

The outside check of 0.5.1, on the clients' record.

## How it showed

After a power cut two voters came back empty, two with their folders, and the fifth was not up yet. The empty ones said of each survivor that it was ignored, and that its folder should be moved away.

## Cause

A voter gave that advice about any voter of another affiliation, whether or not its own cluster was known to hold anything. A voter from `init` said the same of the survivors, and a survivor said it of a folder that `recover` had been run on.

## Fix

An empty voter with no primary calls nobody a stranger. Any other advises emptying a voter only while it hears a primary, or three members of its own cluster are up, since those hold every acknowledged write. Otherwise it names the
difference, and says to keep all folders. Every message that mentions moving a folder for another cluster's sake now states the condition, and says to keep the folder.

## Test

`Advice.*` in `strangers_test.cpp`.

## Cost

None.

## Tries and wrong guesses

The report's fix covered only an empty listener. Replacements that were made with `init` would have given the same advice.
