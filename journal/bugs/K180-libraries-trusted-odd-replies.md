# K180: The libraries took some replies that no node gives for answers

Status: open.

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

Each reply must have exactly its command's shape, and an array at most 80 MiB. A connection that has any input while nothing is unanswered is replaced. A claim is given up, as `Unavailable`, after 1,000 refusals.

Replies carry no id, so one that comes out of turn just after a request was sent, and has the right shape, is still that request's answer. So is any well-formed lie.

## Test

`test_clients_odd_replies.py`, and for C++ `ServesNoReplyOfAnotherShape`, `AReplyOutOfTurnAnswersNoLater…`, `AnOutcomeThatNoNodeGives…` and `AClaimThatIsRefusedWithoutEnd…`. Without the fix they fail, and those of the claim hang.

`test_nor_does_one_that_comes_just_after_the_next_request` shows what is still open, and is expected to fail.

## Cost

One more `recv` for each read over the network, and for each write that finds no other in flight.

## Tries and wrong guesses

None.
