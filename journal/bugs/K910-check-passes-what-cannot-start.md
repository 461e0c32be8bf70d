# K910: `serve --check` passes settings that cannot start

Status: fixed.

## Found by

A tester, which was a model, that followed the operator's guides on release 0.7.0.

## How it showed

With a `table_group` of which the node's user was no member, the check passed, and every start then failed. So it did with `link = "xdp"` without its capabilities, and with a `memory` 864 bytes under the capacity.

## Cause

The check asked only whether the group exists, did not try XDP, and compared a running node's slots in place of its bytes.

## Fix

The check now calls what a start calls. It gives a temporary file to the group, and loads the XDP program and opens an XDP socket, without touching the interface. A running node marks its `memory` in bytes, and its type of link, in the range lock that the check reads.

## Test

`test_the_check_refuses_a_table_group_of_which_the_user_is_no_member`, `test_the_check_refuses_an_xdp_link_without_its_capabilities` and `test_the_check_doubts_less_memory_than_the_running_node_has`.

## Cost

`runuser` lacks the unit's capabilities, so the check of a change to `xdp` must run through `systemctl reload`, and that of a stopped `xdp` node as root.

## Tries and wrong guesses

Always trying XDP would have failed the guide's rolling upgrade on every `xdp` node, so the try is left out while the running node has such a link.
