# K2121: A name's only holder was fenced while a restored cluster opened

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A client wrote under a claim that the restore had kept, with a field that the backup lacked. If a voter was elected just then, the reply was `FENCED`, which tells a client to stop for good.

## Cause

A node that cannot yet tell whose book a claim is of marks the batch, so that it gets `NOTPRIMARY`. A write that its layouts refuse goes in a batch of its own, and `Submitter::add_alone` had its own copy of the code that fills a batch, without that mark.

## Fix

Both calls fill a batch with one function.

## Test

`SequenceWord.AWriteWhoseBookTheNodeCannotYetTellIsSentElsewhere` now has such a write.

## Cost

None.
