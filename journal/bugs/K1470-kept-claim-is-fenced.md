# K1470: after a restore, a sound claim is fenced at random

Status: fixed.

## Found by

A model that tested 0.8.0 from outside, with no fault.

## How it showed

Clients went on with a claim or a number from before a restore, while others wrote values of changing sizes. The only holder of a name got `FENCED`, a copy of an applied write lost its outcome, and `UNCHANGED` failed as `future`.
In a table of 16 MiB that was one write in 1,700 beside puts of one key, and one in 100 beside writes of 500 keys. Beside values of one size it was none of 25,000.

## Cause

`BookCheck` read the book's ancestors from the table, tried for 1 ms while that read was `busy`, and then took the refusal for "another book's".
[K1090](K1090-inherited-guard-fails-in-a-fail-over.md) had assumed that only a write of the spans makes it busy. But so does any uncommitted write that has closed a hole and marked the same stripe.

## Fix

Ancestors never change, so the node's thread publishes them once, when the node first takes writes and its table holds the book's founding. Client threads compare without reading the table.
Until then a write that needs them is marked as unjudged, and `Intake` answers it with `NOTPRIMARY`, even if the node has been elected meanwhile. So no write is ever decided on a guess.

## Test

`test_a_kept_claim_holds_while_writes_close_holes` and `AWriteWhoseBookTheNodeCannotYetTellIsSentElsewhere`. The first got `FENCED` from 0.8.0.

## Cost

Each command clears one flag, and each write copies it. A write with an inherited number no longer makes a `Viewer`.

## Tries and wrong guesses

Making the request wait for the table was considered. It leaves the case of a table that is empty or is behind the founding, which reads well and names no ancestor.

The same mistake was looked for in the bounded retries and the caught errors of the server, the state and the C++ client, by reading. Each of these errs on the safe side:

| Place | What "cannot tell" becomes |
|---|---|
| A key that 64 tries cannot show to be missing | A refused read, whose reason may be `damaged` in place of `busy` |
| An entry that a scan cannot copy within a second | A failed snapshot or listing |
| The import's marker under an uncommitted write | A refused read |
| `WAITREMOTE` and `wait_remote()` at their limit | "Not known to have it" |
| A site's order or a new capacity at its limit | `UNKNOWN` |
| A mirror that cannot fetch the discarded spans | It goes on not knowing them, and asks again |
| A last write that is too old to tell after a promotion, or a number beyond 8,192 restores | A stop or a failed guard, which applies nothing |
| A stuck voter that hears from no witness | It stays, which is the safe side |
