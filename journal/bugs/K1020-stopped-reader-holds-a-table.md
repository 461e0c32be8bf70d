# K1020: a stopped reader holds a dead node's table

Status: open.

## Found by

The model that fixed K204, from its design. It has not been staged.

## How it showed

It has not been seen.

## Cause

Sealed memory lasts while any process maps it. A reader lets go when its node ends, but one that is stopped cannot.

## Fix

Only the kernel could take pages from a process that does not run, and Linux has two ways to ask for that.

- Punching a hole is refused by the seal against writes, for the node too. `NoDescriptorCanChangeOrCutIt` shows that. Without that seal, another program could change the table, which was K204.
- Cutting the piece short needs it to lack the seal against shrinking. A reader that was stopped within a read would then die of SIGBUS when it runs again.

[A probe](../../experiments/free-a-mapped-table.py) tried each way three times, on a piece of 256 MiB under Linux 7.3 with no swap.

| Way | Frees it | The stopped reader, once it runs |
|---|---|---|
| A hole, `MADV_REMOVE` or a cut, with today's seals | No: `EPERM` | Lives |
| `MADV_DONTNEED` or `MADV_PAGEOUT` | No | Lives |
| A cut, with the size unsealed | Yes | Dies of SIGBUS |
| A cut and then the old size again, likewise | Yes, in about 0.2 s | Lives, unless it runs within that time |

The last would also let other programs cut a live table. And after a crash, no process of a plain replica is left to do it. Nothing was built into the node.

Either seal's removal trades this outage for a wrong answer or a crash. Left to try: have the next run of the node take over the same pages, through a process that keeps the one writable mapping across restarts.

## Test

`TableFileTest.AStoppedReaderHoldsNoMemoryOfADeadNode` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
