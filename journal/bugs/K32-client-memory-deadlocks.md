# K32: Client memory deadlocked, starved large requests, and closed honest connections

Status: open.

## Found by

The project's own documents for the wait behind stalled requests. The outside check of 0.5.1, on wire commands and access, and the one on bad input, for the rest.

## How it showed

- 800 honest clients that each sent a `MULTI` of 1 MB stood still for 2 s, and then 288 to 514 were closed.
- 3,000 transactions that paused at 7 kB hung a thread's large requests until a restart.
- Tiny pipelined writes kept a 5 kB request waiting without end.
- An eviction that took a large read also closed every connection that held over 16 KiB.
- With a thread's share under 1 MiB, a lone transaction was evicted from an idle node.
- A write of 200 kB waited 6.6 s behind 60 stalled requests in 16 MiB, and 9 to 12 s behind 1,000 in the default budget.

## Cause

Each user of memory asked only whether the budget was spent. Transactions grew piece by piece, so they held memory while they waited for more. Batches of small writes never asked, and took each byte as it came free.
Eviction ignored blocks of up to 16 KiB, and did not see a large read's refund, which comes when its thread ends.

## Fix

`src/server/resp/grants.hpp` is the one place that says who may take memory. Growth is free up to two thirds of the budget, so a stalled request holds only what it sent. Beyond that a request needs a grant for all that it may yet need, and grants are given in order.
One grant at a time may exceed a budget that is smaller than a request. While anyone waits, small writes are held to a sixteenth of the budget. Eviction takes any charged block, spares connections that wait for the node, and counts down what it frees.

A request whose bytes are in its socket, or a reply that the socket has room for, needs memory only for a moment. One connection at a time on each thread may pass the line with such a one, of up to 512 KiB. Behind 400 stalled requests
in 16 MiB, writes of 6 and 12 kB and a read of 6 kB waited over 2 s for an eviction, and now do not.

**What remains, and why no fix exists.** What is larger than its socket's buffer still waits for the eviction, and so does everything once a client that stalls between two words has the pass. Both scripts' cases take 2.2 and 2.4 s, counted from a second after the stall began.
Until a client stalls, it is the same as an honest one, so any memory that would be lent to that one can be filled by those that stall. The promises bound that memory, and forbid taking it back before 2 s.

## Test

`src/server/resp/memory_test.cpp`. `WhatItsSocketTakesWhole…` fails without the pass. `HoardersHoldUpNoLargeWrite` is expected to fail, for what remains. Two tests of eviction stalled 10 and 16 requests at 70 kB, which no longer fills 16 MiB, so they now stall 140 and 160.

## Cost

A request over 64 KiB is copied as its buffer doubles, up to four times. Every request pays one more branch, and every write the test of whether memory is full. While memory is short, one that would wait costs up to two system calls more.

## Tries and wrong guesses

- With grants alone, 1,000 stalled requests held a write for over 60 s, which was worse than before. Those in the line look innocent, and each eviction exposed only as many as there were grants.
- Taking a grant back as soon as its socket ran dry gave 40 s. Every holder lost it at the first pause of TCP's window, so all grew in step, and all stayed in the line.
- Closing a holder that is silent for 40 ms, only after an eviction and until there is room, gave 1.6 s. Applied to every holder of memory, it closed an idle transaction before a read of 64 MiB, so it is only for grants.
- [A patch](../../experiments/grow-waiting-sockets.patch) grows the socket's buffer of a request that waits, through `SO_RCVLOWAT`, so that up to 512 KiB can arrive and pass the line. It passes the marked test, but does nothing for transactions or large replies.
  Under the address sanitizer, `Overload.OfManyClausesClosesNoConnection` then closed honest connections in four runs of four, against none of three without it. Why was not traced. It also rests on the kernel's tuning: a mark of the request's size was too little, and twice that was enough.
  Left to try: do this only for a request that lacks one large word, or give each user a budget.
