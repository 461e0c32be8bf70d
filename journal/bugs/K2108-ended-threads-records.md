# K2108: In C, an ended thread's reading turned into another account's limit

Status: fixed.

## Found by

A model that staged earlier readers' suspicions on 0.9.0, and wrote none of the code.

## How it showed

A thread read a limit of 10 through a shared client, and was joined. After later threads' reads, its reading said 9,000,000.

## Cause

[K54](K54-result-freed-with-its-thread.md)'s fix keeps an ended thread's values. Fields and records came later, and lay in vectors and layouts that were freed with the thread. The head of `tidecast.h` promised otherwise, and only a comment on one struct admitted it. C++ had the same exception.

## Fix

Each kind of per-thread state now says what it leaves behind. A client or a mirror keeps an ended thread's `FieldReader` if it was used, and C also keeps its records. The threads of a process share one copy of the decoded layouts, or each ended thread would keep its own.
The results of a C++ client's batch still end with their thread, as its header and now the guide say. They may be 256 MiB, and C copies them out, so keeping them would cost C's threads for nothing.

## Test

`test_so_do_their_records` in `test_bindings.py` fails without the fix. It reads fields and records through a client and a mirror, with freed memory overwritten.

## Cost

[K168](K168-an-ended-threads-result-is-kept.md) is larger: an ended C++ thread that read one field leaves 1,248 bytes, where it left 85. A session still leaves nothing, so Java and Python are not affected.
