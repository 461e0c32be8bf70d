# K135: Retries of an old password kept the right one out

Status: fixed.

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

That still left the login waiting 0.1 s for each of the guesser's connections. Now a password of 48 lower-case hex digits, which is what `configure` and the guide generate, is checked and answered at once, whether right or wrong.
No rate of guessing finds 192 random bits. A password of any other form still waits, which `security.md` states: a node that checked a right one sooner than a wrong one would let it be guessed at any rate.

So by default a node now takes no other form. It refuses such a login at once, right or wrong, and does not start with one in plain text. `clients.typed_passwords` brings back the old behaviour, with its wait.

## Test

`BusyUser.RetriesOfAnOldPasswordHoldUpNoLogin`, `Cluster.ALoginThatOutlastsItsTryKeepsItsPlace` and `test_a_client_gets_in_while_its_password_is_being_guessed`, which raises `Unavailable` without the fix.
`AGuesserOnItsHostHoldsUpNoLoginWithAGeneratedPassword` and `WrongPasswordsOfTheGeneratedFormAreRefusedAndHoldUpNoLogin` fail without the last step, and `APasswordThatMayBeTheDigestOfAWordWaitsItsTurn` guards its edge.
`BusyUser.ByDefaultNoPasswordThatCouldWaitIsTaken` replaces the marked test.

## Cost

One more SHA-256 for each login. A client may keep one more connection to each node.
Users with typed passwords need new ones, or the setting. The guide has always asked for random ones.

## Tries and wrong guesses

The first fix's test used a client that waits for 20 s, and so missed that the libraries do not. Having them wait longer would also make them wait longer for a frozen node, whose kernel accepts connections.

Release 0.6.0 argued that no fix exists, since the honest connection differs from the guesser's only in its password. That assumed that every password can be guessed.

The next design let any 32 or more hex digits through, and delayed only their refusal. But 32, 40 and 64 digits are the lengths of common digests, and the digest of a word is as weak as the word.
And a late refusal hides nothing once success is prompt, while it would hold up other logins, and let a guesser hang up before its failure was logged.
