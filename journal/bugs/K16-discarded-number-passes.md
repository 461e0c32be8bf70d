# K16: a library served a read after a discarded number

Status: fixed.

## Found by

The project's own documents, and then the outside check of 0.5.1, on the known bugs.

## How it showed

A client with a higher number of its own was passed a number that a power cut had discarded, and served state without that write.

## Cause

Only the higher of the two numbers was sent.

## Fix

The lower number goes in a second command, behind the first, that reads no bytes. The read is served only if both are. The client
forgets its own number only if that is the one refused.

## Test

`Client.ChecksTheLowerOfItsTwoNumbersToo` and `test_a_discarded_number_is_refused_though_the_client_has_a_higher_one`.

## Cost

One more command, and no round trip, for each read that passes a number other than the client's own.

## Tries and wrong guesses

None.
