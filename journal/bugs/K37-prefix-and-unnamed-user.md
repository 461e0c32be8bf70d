# K37: An empty variable inside a prefix grants every account, and the log could name no user

Status: open.

## Found by

The project's own guide to security, which stated both as caveats.

## How it showed

A template's `read=account:$ID` with `ID` unset gives `read=account:`, which covers every account. A write through a voter without passwords, in a cluster whose other voters have them, was recorded with no user.

## Cause

The node sees only the text that the template made. A connection had a user only once it had logged in.

## Fix

A node without passwords already asks the kernel who owns each connection. It now records that as `uid N`, in the log of writes and in its own log. No passwords file can hold a name with a space, so the two kinds never meet.

**What remains, and why no fix exists.** `read=account:` is also exactly what an operator writes to grant every account, as the guide's own `write=exposure:` does. The two files are equal byte for byte, so a node that refuses one refuses the other.
A mark that ends each prefix would not help, since the template would write it after the empty variable. A mark that is needed only after a separator would catch `account:$ID`, but not `desk$N`, and would
refuse every file that follows the guide of 0.5.1, so that upgraded nodes would not start. Nor can one user's prefix be refused for covering another's, since a risk desk's is meant to. A prefix that ends in a separator after the variable, as the guide advises, fails safe.

## Test

`test_the_log_names_the_local_user_of_each_write`. `PasswordsFile.APrefixThatLostItsVariableGrantsNoOtherAccount` is expected to fail, for what remains.

## Cost

Without passwords, each batch of writes takes about 7 more bytes of log, and the lines of `tidecast changes` gain `by "uid N"`.

## Tries and wrong guesses

The stand-in node of the port's tests counted a batch's user as a clause. A test of guards then failed whenever one happened to start a batch, until the stand-in skipped it.
