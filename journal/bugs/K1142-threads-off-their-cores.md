# K1142: three threads ignored `background_cores`

Status: fixed.

## Found by

A model that tested the table's door, and then one that listed every thread's cores.

## How it showed

The table's door, the audit log's thread and the watcher of the node's own reader could run on any core, such as the node's. A door that was made again ran on the node's core alone.

## Cause

They took the cores of the thread that started them.

## Fix

The door is given its cores, which without that setting are those that the process had at its start. A later tester found that second case still unfixed. The node's first thread moves to the background cores once the table is loaded, so threads that it starts through a library inherit those.

## Test

`test_threads_keep_off_the_node_s_core` looks at every thread. It fails without the fix, as does `test_without_background_cores_a_door_that_is_made_again_may_still_run_anywhere`.

## Cost

None.

## Tries and wrong guesses

The first test looked only at the door, and would have missed the other two.
