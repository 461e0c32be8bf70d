# K1842: A node that was running could not restart for lack of room that it never held

Status: fixed.

## Found by

A model that read release 0.8.0 against the manuals of what it uses, and staged the case.

## How it showed

Beside a running node, 199 of a tmpfs's 200 MiB looked free. Another program took half, the node logged nothing, and after a crash it exited with `no room`.

## Cause

A running table lies in sealed memory, and needs its file system only at a clean stop, which survives the lack of room. Every start still demanded that room.

## Fix

The node starts, and logs the lack. For as long as it lasts, `status` names it as a trouble, and `serve --check` warns of it.

## Test

`test_a_node_starts_with_no_room_to_keep_its_table_and_says_so_while_that_lasts`.

## Cost

Three system calls on the steward's thread, ten times a second.

## Tries and wrong guesses

Holding the room with an empty file would take as much memory again as the table.
