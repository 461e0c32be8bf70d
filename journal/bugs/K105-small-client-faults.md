# K105: endless timeouts, a blocked send, a missing table and an unfinished line

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader. The outside check of 0.5.1, on leads in the clients,
commands and tools.

## How it showed

A timeout of `milliseconds::max()` gave up at once. Python waited out `silence` on a frozen primary if its socket was full. A
shared Python `Reader` raised `Error` while its table was gone. `position_keeper.py` booked nothing before an unfinished line.

## Cause

The times overflowed as nanoseconds. The send blocked without asking a witness. An extra handle was opened by path. The example
exited inside its generator, with a batch unsent.

## Fix

Times are capped at a year, and Java's conversions saturate. Python sends without blocking. A failed extra open is a refusal. The
example ends its iteration, and reports the line afterwards.

## Test

`Client.TakesTheLongestTimeAsForEver`, `test_a_frozen_primary_is_left_though_its_socket_is_full`,
`test_a_shared_python_reader_is_refused_while_its_table_is_gone` and
`test_the_position_keeper_books_the_whole_lines_before_an_unfinished_one`.

## Cost

None.

## Tries and wrong guesses

None.
