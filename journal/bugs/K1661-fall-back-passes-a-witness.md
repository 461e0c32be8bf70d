# K1661: a witness's readers fell back to the voters that it distrusted

Status: fixed.

## Found by

A tester, which is a model, by listing the reasons for which a node refuses as `stale`, and asking which of them another node cannot mend.

## How it showed

A balance went from 1,000 to 0. Three voters then started from old copies of their folders, and elected a primary while the replica was cut off. The replica found that they lacked acknowledged writes, and refused, as it should.
A local reader with servers took that for a stall, asked the voters, and returned 1,000 in each of 493 reads.

## Cause

The fall-back checked another node's cluster, book and bound, which were all the same. It knew nothing of its own node's finding.

## Fix

Only a cold start can lose an acknowledged write, and each begins an era. `TABLE.origin` names the last era that the node has followed, and its readers ask only nodes of that era. The file outlasts the node.

A reader checks a neighbour's era every 2 s, and that neighbour may pass a cold start in between. A cold start skips 2^26 numbers, so the reader takes no number that is half as many beyond what it saw at the last check.

## Test

`test_a_witness_s_readers_do_not_fall_back_to_them`, and `FallbackTest.ItTakesNothingFromBeyondAColdStartThatItsNodeHasNotFollowed`.

## Cost

One comparison in a read that falls back. After a cold start, a reader whose own node is down cannot fall back until that node hears the voters. `test_a_final_refusal_ends_a_read_and_so_does_the_deadline` expected that it could, and now expects the refusal first.

## Tries and wrong guesses

The first fix wrote `disputed` in the file once the node had found the loss. Readers still fell back while their node was cut off, and for 100 ms more.

Passing the table's own number with each read would catch the loss exactly, since that number is discarded. But a power cut takes the table, and leaves only the witness's file.
