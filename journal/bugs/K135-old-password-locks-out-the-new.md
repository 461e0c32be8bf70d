# K135: Retries of an old password kept the right one out

## Found by

The outside check of the fixes to the client port.

## How it showed

Thirteen workers retried an old password. A client of the same user and host, with the right one, then raised `Unavailable` after 10 s. The fix of [K35](K35-unlimited-password-guesses.md) brought this.

## Cause

Each retry took a turn of 100 ms. The right login waited over the library's second, hung up, and lost its place, again and again.

## Fix

A password that has just been found wrong is no guess, so the last eight neither wait nor count.

Someone who really guesses, from the same host and on over ten connections, still made the libraries hang up and lose their places. Now a login that outlasts its try stays open, one for each node, and a later try takes it
once it is answered. So a library gets in however long the line is, and gives up on a frozen node as soon as before.

**What remains, and why no fix exists.** The login still waits 0.1 s for each of the guesser's connections, so a call can time out before a later one gets in. Until its password is checked, the honest connection differs from the guesser's in nothing: it has the
same host and user. A node that checks a right password sooner than a wrong one tells the guesser which it has sent, by not answering at once, and so checks guesses at any rate.

## Test

`BusyUser.RetriesOfAnOldPasswordHoldUpNoLogin`, `Cluster.ALoginThatOutlastsItsTryKeepsItsPlace` and `test_a_client_gets_in_while_its_password_is_being_guessed`, which raises `Unavailable` without the fix.
`AGuesserOnItsHostHoldsUpNoLogin` is expected to fail, for what remains.

## Cost

One more SHA-256 for each login. A client may keep one more connection to each node.

## Tries and wrong guesses

The first fix's test used a client that waits for 20 s, and so missed that the libraries do not. Having them wait longer would also make them wait longer for a frozen node, whose kernel accepts connections.
