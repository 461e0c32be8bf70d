# K168: A program with a thread for each request grows without bound

## Found by

The review of the fix of [K54](K54-result-freed-with-its-thread.md), which caused it.

## How it showed

A C program started a thread for each read of an 8-byte value, through one client. Each thread left 729 bytes behind until the client was closed.

## Cause

A result is valid until its thread's next call, which for an ended thread never comes. The library kept the thread's whole state for the sake of that result.

## Fix

The library cannot see a program look at a result, so the program now owns a share of it. The thread has the other share, until it reads again or ends.

- In C++, a client's `Reading` holds its bytes through a `shared_ptr`. A view that was taken from a temporary `Reading` still lasts until its thread's next read. Only one that outlives both its `Reading` and its thread breaks, and the changelog says so.
- C has no destructors, so a program gives its share up with `tidecast_client_free_result`, from any thread. One that never calls it behaves as before: it is never misled, and keeps each ended thread's last results until it closes the client.

`ResultBlock`, and the list of blocks that `PerThread` kept, are gone.

## Test

`Client.AnEndedThreadsValuesGoWithTheirLastReading` and `Client.AReadingOutlivesLaterReadsAndItsClient` fail without the fix. `test_an_ended_thread_leaves_little_memory_behind` allows a C thread 10 bytes, and its program now frees its results.
K54's two tests still pass.

## Cost

A network read makes up to three allocations. A `Reading` grew from 56 to 72 bytes, and a local read leaves the new field empty.
That costs a local read about 2 ns. In three alternate runs on a busy machine, a cached read of one key went from 81, 82 and 82 ns to 101, 83 and 85, and one of three ranges from 105, 106 and 136 ns to 107, 109 and 108.

## Tries and wrong guesses

Release 0.6.0 kept only the result's own blocks, which cut 729 bytes a thread to 148. It argued that no more could be done, which holds only while the interface stays as it is.

| Design | Why not |
|---|---|
| Free a C result when its thread ends | It needs no new call, but a program that hands results to another thread would silently read another account's limit again, as in K54. |
| Make every C caller free every result | Every existing program would leak on each call, and Java would pay a second native call for each. |
| Return a subclass of `Reading` that owns the bytes | Local reads would be untouched, but `Reading reading = client.read(...)` would compile and drop the ownership. |
| Share equal results, or move old ones to a file | The first bounds nothing, since each has its own number. The second fills a disk in place of memory. |
