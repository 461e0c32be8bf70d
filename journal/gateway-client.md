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

## Speed

Writes a second, lowest and highest of three runs of about a second, from `testing/cluster/clients/{threads.cpp,Counters.java}`, which check every outcome.
The lab had six nodes with `--idle sleep` and `timers.scale=20`, where a commit took about 1.1 ms, on an otherwise idle 32-core machine.

| Each thread waits for its write | 1 thread | 8 | 64 |
|---|---|---|---|
| C++ before, one client under a lock | 853–987 | 860–999 | 734–799 |
| C++ before, a client and a name for each thread | 897–990 | 6,472–6,807 | 32,850–34,269 |
| C++ now, one client | 877–988 | 6,297–6,617 | 33,942–38,704 |
| Java before, one client | 880–1,098 | 747–802 | 781–959 |
| Java now, one client | 776–988 | 5,855–6,393 | 29,435–38,703 |

With 4,096 writes pending from one C++ thread, the rate fell by 6%, from 1.47–1.55 to 1.39–1.44 million. The same number pending from 8 threads gave
0.68–0.69 million, and from 64 threads 0.30–0.36 million. The likely cause is the one lock, which every `submit` and `next` takes. That was not profiled.
