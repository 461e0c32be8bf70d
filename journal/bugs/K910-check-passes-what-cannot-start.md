# K910: `serve --check` passes settings that cannot start

Status: open.

## Found by

A tester, which was a model, that followed the operator's guides on release 0.7.0.

## How it showed

With a `table_group` of which the node's user was no member, the check passed, and every start then failed. So it did with `link = "xdp"` without its capabilities, and with a `memory` 864 bytes under the capacity.

## Cause

The check asks only whether the group exists, does not try XDP, and compares a running node's slots in place of its bytes.

## Fix

Left to try: give a temporary file to the group as a start does, look at the capabilities, and compare bytes.

## Test

`test_the_check_refuses_a_table_group_of_which_the_user_is_no_member` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
