# K37: An empty variable inside a prefix grants every account, and the log could name no user

Status: fixed.

## Found by

The project's own guide to security, which stated both as caveats.

## How it showed

A template's `read=account:$ID` with `ID` unset gives `read=account:`, which covers every account. A write through a voter without passwords, in a cluster whose other voters have them, was recorded with no user.

## Cause

The node sees only the text that the template made. A connection had a user only once it had logged in.

## Fix

A node without passwords already asks the kernel who owns each connection. It now records that as `uid N`, in the log of writes and in its own log. No passwords file can hold a name with a space, so the two kinds never meet.

`read=account:` used to be what an operator wrote to grant every account too, so no node could tell the two apart. Now that is spelt `account:*`, and a grant without `*` is one key.
`account:$ID` with an empty variable is refused, since it ends in a separator. `desk$N` grants the one key `desk`. `account:$ID*` would widen, so a `*` must follow a separator, and that template fails for every real account.
A variable that holds its own separator, as `7:`, makes `account:*` when it is empty, which nothing can tell from a grant that was meant.

## Test

`test_the_log_names_the_local_user_of_each_write`. `PasswordsFile.APrefixThatLostItsVariableGrantsNoOtherAccount` holds the rest.

## Cost

Without passwords, each batch of writes takes about 7 more bytes of log, and the lines of `tidecast changes` gain `by "uid N"`.
Every file that limits a user needs a `*` after each prefix. Keys with no separator can be granted only one by one.

## Tries and wrong guesses

The stand-in node of the port's tests counted a batch's user as a clause. A test of guards then failed whenever one happened to start a batch, until the stand-in skipped it.
