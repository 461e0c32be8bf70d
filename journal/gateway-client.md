# One client for a gateway

A gateway has many threads. Each needed a client and a name of its own, or they took turns, a whole commit at a time.

## Who does the I/O

A background thread would add two wake-ups to every write of a program with one thread, and would not survive a fork. So a waiting thread
leads, and does the I/O of all (`turns.hpp`). The others add their writes under a lock and ring an eventfd, once for each batch. They could have
sent for themselves, but a TLS session cannot be read and written at once, and each would pay for a system call. Neither alternative was built.

## A refused write

`FULL` and `ERR` leave a number unused, so the node refuses every write behind them. Calling those `skipped` would let one thread's bad write fail all
the others. [Renumbering](client-libraries.md) is unsafe only for a write that a lost connection may yet deliver. So other threads' writes are
renumbered, except those, which are `unknown`. A thread's own later writes are still skipped, so none overtakes.

## What a thread is

Outcomes are kept by a number that is never used again, since a new thread can get an ended one's id, and with it that one's outcomes. Java's virtual
threads and coroutines move between threads, so there is also `session()`, and Java keeps one for each `Thread`. A forked child does not even destroy
its copy of a client, because another thread may have been changing it.

## Reads

A strict 50 ms for every try would refuse all reads of a client that is distant or short of a core. A full `silence` for every last try would hold a
read for 1 s just when a frozen primary has made the replicas stale. So the last try is long only if no node has answered.
