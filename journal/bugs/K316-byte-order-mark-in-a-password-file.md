# K316: a byte-order mark was sent as part of the password

Status: fixed.

## Found by

The outside check of 0.6.0, which saved each file as Windows tools do.

## How it showed

With the right password in `--password-file`, every command failed with `WRONGPASS`. Both example programs read the file in the same way, and the one in C++ also kept a carriage return.

## Cause

The node's files dropped the mark, but the password file had a reader of its own.

## Fix

That reader, the examples and `cluster.prefix` drop the mark. A password file in UTF-16, or with an invisible character in its password, is refused with that cause, by the rule of [K317](K317-no-break-space-hides-a-prefix.md).

## Test

`test_files_of_secrets_may_be_saved_as_windows_tools_save_them` fails without the fix. It also covers the node's passwords, certificate and TLS key, which were read correctly before. `test_the_examples_log_in_to_a_deployed_cluster` now uses such a file.

## Cost

None.

## Tries and wrong guesses

Decoding UTF-16 would need detection in each reader, for files that are meant to be generated. A message that names the cause is enough.
