# K1640: a bare `ONCE` of a lost `MULTI` left a receipt that approved it

Status: fixed.

## Found by

A tester, which is a model, by asking what the two exceptions in the fix of K1400 could do alone.

## How it showed

A transaction was `WRITE ONCE desk 1 CLAIM c`, an `ADD` of 250, and a guard of 100. It was sent without its `MULTI`, as a client does that reconnects just after that reply. `EXEC` got `UNKNOWN`, and `RECEIPT desk 1` then gave a sequence number.
So the trade passed for approved, though it was over its limit and nothing was reserved. The whole transaction, sent again, got "this ONCE number was used for a different write".

Likewise, a single write that was queued and then discarded was applied.

## Cause

A bare `ONCE`, and the only write of a transaction, needed no `INMULTI`. But a bare `ONCE` is a write that succeeds and uses its number up, and no node knows that a `DISCARD` will follow.

## Fix

Inside `MULTI`, every command with an identity needs the mark, and gets `ERR` without it. That replaces a flag and a count at `EXEC`. A program that lacks the mark now fails on its first transaction, whatever its size.

## Test

`test_no_command_that_a_transaction_takes_leaves_a_trace_when_it_is_resent_alone`.

## Cost

Programs that used either exception must add the word. A write outside `MULTI` does the same work as before.

## Tries and wrong guesses

Refusing a bare `ONCE` outside `MULTI` would spare those programs, but the libraries send one for an empty write, and `DISCARD` would stay unsafe.
