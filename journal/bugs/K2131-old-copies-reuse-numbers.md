# K2131: The manual's way back to old copies gave numbers out again

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

After the manual's steps, a lost raise and a new kill switch were both write 67108868. The archiver went on with no gap, kept the raise and omitted the switch. A running mirror served the same mixture as fresh.

## Cause

A start of all five voters skips a fixed count of numbers from the end of the log, so two starts from one copy give the same numbers. A cursor is only a book and a number.

## Fix

The manual now goes back by `recover`, which begins a new book.

For voters that are rolled back even so, a consumer now proves which history it holds. `CHANGES ... TIME` returns the time of the record that holds the reply's cursor, and refuses a cursor that comes with another time. The libraries' feeds, saved mirrors, the archiver and a warm primary use it. An archiver whose number the voters have yet to reach asks the primary for its end, and exits at once. [The design entry](../two-histories.md) has the options.

## Test

`test_the_manuals_way_back_to_a_copy_gives_no_number_out_again`, `test_consumers_that_hold_a_lost_write_notice_that_its_number_is_used_again`, and `Feed.GivesTheTimeOfEachCursorAndRefusesItWithAnother`.

## Cost

Two more words in a library's request, and one integer in its reply. A search on a voter's disk begins one record earlier. A saved mirror is now of version 6, which the libraries of 0.9.0 refuse.

## What was tried or left

A number or a cursor that a program has stored by itself has no time, and is not checked. Nor is a cursor that ends exactly where a node's log begins, unless the node has just loaded that state. A warm site forgets the time when its primary changes, and then relies on [K2132](K2132-rolled-back-site-opens.md)'s rule and the state hash.
