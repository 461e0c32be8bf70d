# K110: one odd reply shifted every later outcome

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

After a proxy's `+OK`, C++ gave each write its successor's outcome, and Python called an applied write rejected. After bytes that
were not RESP, C++ never connected again. Both served a read with too few values.

## Cause

C++ kept its connection after any error but a loss. Python took every reply that was no number for an error. Neither counted a
read's values.

## Fix

Any failure but a node's own error ends the connection, so the writes are sent again. A read's reply must have a value for each
key, and a number no lower than was asked for.

## Test

`Client.SendsItsWritesAgainAfterAReplyThatNoNodeGives`, `Client.ServesNoReplyThatIsShort…` and
`test_a_reply_that_no_node_gives_is_taken_for_no_outcome_or_value`.

## Cost

None.

## Tries and wrong guesses

None.
