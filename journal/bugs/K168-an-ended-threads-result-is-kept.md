# K168: A program with a thread for each request grows without bound (open)

Status: open.

## Found by

The review of the fix of [K54](K54-result-freed-with-its-thread.md), which caused it.

## How it showed

A C program started a thread for each read of an 8-byte value, through one client. Each thread left 729 bytes behind until the client was closed.

## Cause

A result is valid until its thread's next call, which for an ended thread never comes. The library kept the thread's whole state for the sake of that result.

## Fix

A result now lies in blocks of its own size, and only those are kept. That is 148 bytes in the same program, of which 56 are the C++ library's. A C++ thread that only wrote leaves nothing, and nor does a session, so Java is not affected.

**What remains, and why no fix exists.** Take two programs whose threads each read another value and end. One later looks at a result of its choice, which 0.5.1's headers allow, and the other looks at none. Looking is no call, so the library sees the same of both.
It must hold every value for the first, and so holds them for the second. Only a shorter lifetime would bound that, and K54 was that lifetime: another account's limit in place of the one that was read. That is worse than growth, so K54's fix stays.

## Test

`test_an_ended_thread_leaves_little_memory_behind`. Its case of 250 bytes fails without the fix, and that of 10 is expected to fail. A third case holds the remedy, in which each thread has a session.

## Cost

A result that is larger than the thread's last, or under half its size, takes a new allocation. That holds for the local reader in C too.

## Tries and wrong guesses

A `Reading` that owns its bytes would free them under a view that was taken from it, and C has no destructor. Sharing equal results bounds nothing, since each in C has its own number. Moving old ones to a file would fill a disk in place of memory.

### Results with an owner, built and taken back

[The patch](../../experiments/owned-results.patch) let a C++ `Reading` share its bytes with its thread, and gave C a call that frees a result. An ended thread then left under 10 bytes. A `Reading` grew from 56 to 72 bytes, which cost a local read about 2 ns.

An outside check showed that it brought [K54](K54-result-freed-with-its-thread.md) back. A program that followed 0.6.0's header kept only the views, which still compiled, and got another account's limit for 12 of 32 values. A silent wrong answer is worse than growth, so the patch was taken back.
A next try must make such a program fail to compile, or keep the views that it has handed out.

| Design | Why it was not built |
|---|---|
| Free a C result when its thread ends | It has K54's wrong answers too. |
| Make every C caller free every result | Every existing program would leak on each call, and Java would pay a second native call for each. |
| Return a subclass of `Reading` that owns the bytes | `Reading reading = client.read(...)` would compile and drop the ownership. |
| Make 0.6.0's reads fail to compile, and offer only sessions or owned results | It would close the bug. But the compiler cannot see which threads end, so every C and C++ program that reads would need an edit. A program that grows can make that edit today, and the others would gain nothing. |
| Unmap the oldest results, and never use their addresses again | It bounds the memory and gives no wrong answer, but a program that follows the header would crash. |

### One copy of equal results

[This patch](../../experiments/shared-results.patch) gives a C read the result that an earlier, equal read got. It keeps K54's fix, and it passed the test as that first stood, since all of its threads read one value of an idle cluster.
It does nothing once values or sequence numbers differ, as they do under any load. So it was not taken, and each of the test's threads now reads other bytes.

| Bytes that each ended thread leaves | Today | With the patch | Today, with sessions |
|---|---|---|---|
| All read the same bytes | 149 | 0 | Not run |
| Each reads other bytes | 145 | 2,512 | 0 |

The patch keeps a whole session for each result. A careful version would come near today's 145 bytes, but could not keep less than the results themselves.
