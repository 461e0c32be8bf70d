# K1000: a number that only a mirror or a failed guard showed passed a promotion

Status: fixed.

## Found by

A model, by reading the client. A tester, also a model, then showed it on real nodes, as K1050.

## How it showed

A client's mirror showed a write that the other site had not copied. That site was promoted, and the client wrote there. Its next read lacked the write, with no `discarded` refusal first. A failed guard's number, a feed's and a claim's passed in the same way.

## Cause

Those only raised the client's highest number. Once a number of the promoted site had risen over it, no read checked it. Only reads and applied writes had records of their own.

## Fix

`NumbersShown`, in C++ and in Python, is told of every number. It keeps the highest unchecked one in each stretch of 2^36. A promotion skips at least 2^40, so no stretch has both a lost number and a later one of the promoted site, unless the old site had used up nearly all of the skip.

## Test

`Sites.NorTheLossOfAWriteThatOnlyAFailedGuardShowed` and `test_a_client_tells_of_a_lost_number_that_only_its_mirror_showed`.

## Cost

In C++, one uncontended lock for each batch of outcomes, and for each new number of a feed or a mirror.

## Tries and wrong guesses

The reads' own list keeps a number for each gap of 2^25. A client that only writes, and seldom, would then keep one for every 22 s of a busy cluster, and its first read would check them all.
