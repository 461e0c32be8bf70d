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

A node that does not follow the voters, because they lack its writes or cannot tell, writes `disputed` in `TABLE.origin`. Its readers then drop their connections, and `trouble` says why. The file outlasts the node.

## Test

`test_a_witness_s_readers_do_not_fall_back_to_them`, which failed before.

## Cost

None for a read. Readers can still fall back until their node has found the loss and they have read the file, which they do ten times a second.

## Tries and wrong guesses

A final refusal of its own in the table would act sooner, but would end with the node's process.
