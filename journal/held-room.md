# Holding the next checkpoint's room

## The problem

A voter kept its own log out of the room that its next checkpoint needs, but any other program could take it. The voter then confirmed nothing, held up a start of all five ([K264](bugs/K264-one-short-disk-holds-up-a-cold-start.md)), and could not make its folder again ([K260](bugs/K260-remake-has-no-room.md)).

## The choice

The voter reserves that room in a file without a name. It counts the room as free, and any of its own reservations that fails draws on it. So none of the rules for small disks changed.

| Option | Result |
|---|---|
| Let the log take the checkpoint's room | Built twice before. It turned a passing shortage into a stop for good. |
| A named file, which takes turns with the checkpoint | [Built later](bugs/K1182-a-busy-writer-takes-the-held-room.md#fix), and not taken. It also holds while the voter is down, but every copy of a folder grows by a checkpoint's size. |
| Hold room for the cluster's capacity | Not built. It would cover a table that grows, but asks for far more disk than the documented size. |
| Refuse to start on a small disk | Not built. That turns one voter's shortage into the very outage of K264. |
| A file without a name, of the table's size | Chosen. The marked tests of both bugs passed, and were staged again with a table that grows. |

## What it leaves

A table can outgrow the room once the disk is full. A program that keeps writing can also take what a replaced checkpoint frees, in the 20 ms before it is held again. Those losses add up until no room is left ([K1182](bugs/K1182-a-busy-writer-takes-the-held-room.md)).
