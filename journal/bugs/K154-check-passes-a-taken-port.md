# K154: `serve --check` passed a port that the node could not have

Status: fixed.

## Found by

The second outside check of the fixes to storage and tools.

## How it showed

Beside a running node it passed a port that another program held, so the guide's restart took a sound node down. It also passed two settings that
named one port. And beside a running node it refused a valid change of `table`, with "Address already in use".

## Cause

While a node ran, the check tried no port at all, since it could not tell which were that node's. It closed each socket before it tried the next.
It knew that a node ran only by the lock beside the `table` that the settings name.

## Fix

A node marks its ports as range locks on its table's lock file, and the check tries every other port. It also compares the settings' ports with
each other. A node that is still starting, or whose lock file was deleted, has no marks, and then only the addresses are tried. Without
`catchup.listen`, port 7500 counts as the node's on every address.

The same marks, with the table's size, are on the folder of the settings, under the node's number. So the check finds the running node after a change of `table` too.

## Test

`test_the_check_tells_the_running_nodes_ports_from_taken_ones`. `test_the_check_passes_a_new_table_beside_the_running_node`. Both fail without the fix.

## Cost

Two open files in each node.

## Tries and wrong guesses

None.
