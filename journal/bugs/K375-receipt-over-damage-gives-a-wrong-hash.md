# K375: A receipt over damaged bytes gave the primary a wrong hash

Status: fixed.

## Found by

Two sequencers decided the same random writes, while one's table got a flipped bit or old lines. In 12,000 runs without `ONCE`, the damaged one always stopped or agreed. With `ONCE`, it could give the right outcomes with a wrong hash.

## How it showed

After one flipped bit in a page of receipts on the primary, that client's next write made every other node's hash differ. They refused reads until the primary was replaced. No answer was wrong. Release 0.6.0 had the bug too.

## Cause

The primary verified a record's head before each request, but a page only when it read a receipt. A patch adjusts an entry's check by the bytes and the number that it replaces, so damage to those reached the hash.

## Fix

The primary verifies the lines of a page that new receipts replace. Every other patch of the sequencer was verified already.

## Test

`Damage.AReceiptOverDamagedBytesLeavesNoWrongHash` and `test_a_damaged_receipt_on_the_primary_puts_no_other_node_in_doubt` both failed without the fix.

## Cost

One more look-up and check for each run of receipts, of lines that the patch needs anyway.

## Tries and wrong guesses

Verifying in every patch by key would also have worked, but would check each record's head twice in a batch.
