# K35: Passwords could be guessed without limit, and handshakes slowed every client

Status: fixed.

## Found by

The project's own guide to security, which stated both. The outside check of 0.5.1 staged them.

## How it showed

One thread that reconnected after every five tries made over 2,000 guesses a second. Two processes that made TLS handshakes took a read's 90th percentile from under 1 ms to 14 to 21 ms.

## Cause

Failures were counted for each connection. Handshakes ran on the client threads.

## Fix

`Guesses` spaces the logins of one user from one host by 100 ms after 20 failures, across threads. The right password waits too, or a quick answer would give it away. A login that has hung up loses its place, so guesses that are sent and abandoned build no queue.
The same guesser now makes 50 tries in 3 s. Handshakes run on the accepting thread, and the read's 90th percentile goes from 764 to 911 µs.

## Test

`Security.GuessingIsSlowedAcrossConnectionsAndLocksNobodyOut`, and `test_handshakes_take_no_time_from_the_client_threads`.

## Cost

A user who shares a host with a guesser of that same user waits 100 ms for each connection that the guesser keeps open. A node makes its handshakes one at a time, however many client threads it has.

## Tries and wrong guesses

Reserving each login's time when it arrives was rejected on paper: a guesser that hangs up at once would push the next free time out without bound.
