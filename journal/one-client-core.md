# One client core

## The problem

Eleven Python modules, of 1,844 lines, repeated the C++ client's protocol. Of 27 commits to Python after 0.7.0, 21 had to change C++ too, and layouts and checksums would each have been written twice.
Python's feeds already went through C, so one client had two rosters, which a call named `share_nodes` reconciled. Eleven C calls ended in `2`, and most had a twin that failed only after the cluster's first restore.

## How to bind

These are nanoseconds for one call with a key and a number, in Python 3.11 on a busy core.

| Way | A call | Also |
|---|---|---|
| `ctypes` over the C library | 1,220 | Bare calls made a pipelined write cost 5 to 6 µs. Each gives up the interpreter's lock. |
| pybind11 2.10 | 490, and 780 to make an object | A trivial file compiles in 9 s, and each Python needs its own wheel. |
| CPython's stable interface | 50 | One wheel serves Python 3.10 and later. It took about 200 lines of templates to match pybind11's convenience. |

A write is five or six calls, and the goals are 3.3 µs for that and 2 µs for a local read. Only the last way leaves room, so we took it. The module links the C++ library itself, and does not go through C.

## Signals

Python runs a handler only when it has control, and a handler may call the same client.

- **A timeout for each C call, with slices in Python,** was the first plan, and feeds still work so. It was rejected on paper for the rest. A read, a login or a search that is cut at each slice starts again, so a node slower than a slice would never be reached.
- **A check inside the waits** is what we built. Every wait for a node goes through `await_events`, which calls the thread's `Interruptible` before it waits, after a signal, and every 50 ms. A handler that returns costs the call nothing. One that raises unwinds it, as a malformed reply already did, so the pipeline needed no new state.
  Checking only after `EINTR` would miss a signal that comes together with a reply, or just before the wait.

That leaves the moment of return. Python runs handlers just after it has called a compiled function, and the result is then lost. It runs none when an assignment unpacks an iterator, so the package takes each outcome with `[outcome] = map(...)`.
Making a result runs no Python code either, so named tuples are made through `tuple.__new__`, and `NotApplied` has no `__init__`. A feed's write can then no longer be lost on its way, so `Mirror::save_taken` and its bookkeeping are gone.

The old tests played a handler at each line of the package. The new ones keep a real signal pending all the time, so they strike at every place where Python or a wait runs handlers.

## Threads, forks and exit

Writes take turns in one session, as they did. `submit` and `next` keep the interpreter's lock unless they must wait, since getting it back from a busy thread takes 5 ms. Each read borrows a session of its own, so reads no longer take turns.
At exit, Python ends a daemon thread by unwinding its stack when it asks for the lock. That aborts inside a C++ destructor, so such a thread sleeps until the process ends.

## What the two copies disagreed on

Python's tests of odd replies found eight cases in which C++ differed. For example, it took an empty error for a rejection, and a number for an item of `NODES`. C++ now passes them all.
[K1440](bugs/K1440-answer-with-no-cluster.md) was found by reading. A reviewer also thought that the two rosters might choose different clusters, if a first read overlapped a first mirror. A test that stages this passes on 0.8.0 too, so only a narrower race can have been left. One roster ends it.

## Result

These are microseconds of the calling thread's processor time, as the range of three alternating runs. The machine was far too busy for times on the wall, and the new column includes the checksums.

| From Python | 0.8.0 | Now |
|---|---|---|
| A pipelined write of two clauses | 17.1 to 18.1 | 2.3 to 2.8 |
| A lone write | 197 to 273 | 53 to 83 |
| A remote read of one key | 52 to 69 | 7.5 to 8.4 |
| A local read of one key | 10.4 to 11.0 | 1.2 to 1.3, or 1.5 for a named field |

`clients/python` went from 3,137 lines to 1,948, and to 2,136 with named fields. The price is that Python now needs x86-64-v3 Linux, a compiler or a wheel, and real threads in place of gevent's.

## The C interface

Numbers and cursors are passed by pointer, so that `NULL` means none and JNA needs no struct by value. Options begin with their size, as those of `openat2` do, so later ones need no new call.

## The layers

The library's build listed 26 files of the server by hand, and compiled them and the client a second time. Now the client and the four layers that it uses come first, and are compiled once, as position-independent code.
Splitting the table and the groups into a reading and a writing layer would make the library smaller. But the reader's headers include the writer's (`shadow.hpp`, `groups.hpp`), so that needs untangling first. Until then a build of the library alone compiles 32 files that it never links, and one of them needs simdjson.
