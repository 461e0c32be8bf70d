# K135: Retries of an old password kept the right one out

## Found by

The outside check of the fixes to the client port.

## How it showed

Thirteen workers retried an old password. A client of the same user and host, with the right one, then raised `Unavailable` after 10 s. The fix of [K35](K35-unlimited-password-guesses.md) brought this.

## Cause

Each retry took a turn of 100 ms. The right login waited over the library's second, hung up, and lost its place, again and again.

## Fix

A password that has just been found wrong is no guess, so the last eight neither wait nor count.

**What remains.** Someone who really guesses, on over ten connections and from the host of the user that it guesses at, still makes that user's logins wait longer than the libraries do. Letting a password that was once right go first would tell the guesser at once when it has hit it.
Having the libraries wait longer for a login has not been tried.

## Test

`BusyUser.RetriesOfAnOldPasswordHoldUpNoLogin`. `AGuesserOnItsHostHoldsUpNoLogin` is expected to fail, for what remains.

## Cost

One more SHA-256 for each login.

## Tries and wrong guesses

The first fix's test used a client that waits for 20 s, and so missed that the libraries do not.
