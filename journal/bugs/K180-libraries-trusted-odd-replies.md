# K180: The libraries took some replies that no node gives for answers

Status: fixed.

## Found by

Reading the libraries, and then staging each case with a scripted node. No real node is known to send any of them.

## How it showed

- A second reply to one request became the answer to the next: another key's value, or `applied` for a write that was refused.
- A number, a status or an error inside an array was served as a value or a key. A number past 2^53 was carried into every later read.
- `GUARD 0` gave a clause of -1.
- A primary that refused every claim kept a call from ever returning.
- Python raised `IndexError`, `KeyError`, `ValueError` or `RecursionError` for short errors, odd `INFO` and nested arrays, and took a string that did not end where its length said.

## Cause

Replies were checked for their length and their first number, but not for the type of each part, and nothing looked at a connection before it was used again.

## Fix

Each reply must have exactly its command's shape, and an array at most 80 MiB. A claim is given up, as `Unavailable`, after 1,000 refusals.

An `ECHO` of a new tag now follows each command for a read, a write, a wait or a feed, and a reply counts only if that tag comes next. Otherwise the connection counts as lost, and the request is sent again. C and Java use the C++ library, and so do Python's feeds and mirrors.
A proxy that alters or swaps replies and leaves the tags in place is lying, which only TLS can show.

## Test

`test_clients_odd_replies.py`, and for C++ `ServesNoReplyOfAnotherShape`, `AReplyOutOfTurnAnswersNoLater…`, `AnOutcomeThatNoNodeGives…` and `AClaimThatIsRefusedWithoutEnd…`. Without the fix they fail, and those of the claim hang.

`test_clients_repeats.py` has a proxy repeat replies and requests in front of a real node, and replaces the marked test. `NorDoesOneThatComesAfterTheNext…` do that for C++.

## Cost

Each command is 28 bytes longer and each reply 14, and the node runs one more command for it. A read saves the `recv` that looked for stray input.

## Tries and wrong guesses

| Design | Why not |
|---|---|
| The node numbers its replies | It is cheaper, but a repeated request gets the next number, and so answers the next one. |
| The `ECHO` goes before its command | It was written first. A write's tag then arrives long before its outcome, and a late copy can land between them. |
| One `ECHO` for each batch | No outcome of a batch could be used until all of it was answered. |
| A tag as each command's first word | A request that is too large to parse would get no tag, and every waiting write would have to keep its own. |
