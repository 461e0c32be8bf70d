# The identity of a change of a layout

## The problem

`LAYOUT` was called safe to send again, since a repeat changes nothing. That holds only while nothing else happens in between. A late copy of a drop removed the next layout, and a late declaration undid a drop ([K2117](bugs/K2117-late-drop-removed-the-next-layout.md)). Nothing fenced it either ([K2113](bugs/K2113-stopped-client-changed-layouts.md)).
The command is not one write. It is up to three, with two scans of the table between them, and a copy may begin while the first still runs.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A ticket, as `SITE` has. | It stops a copy from starting, but not the first from running on into the next layout. After a fail-over the resend needs a new ticket, and is then a second command. |
| `ONCE`, with the last step taking the request number. | Exact, but programs resume from `last_request()` and declare their layouts at each start, so each start would skip a request in silence. Clients with no name could not declare. |
| The libraries send it on the pipeline's connection. | Every other thread's writes would wait for two scans of the table. |
| Refuse a command whose connection is older than the last drop. | A pool resends on a new connection. |
| Keep dropped patterns in the layouts' entry. | The nodes and libraries of 0.9.0 take an entry with an unknown line for no layouts at all. |
| **The command names a number, and each drop writes a key.** | Chosen. |

## The design

`LAYOUTAFTER seq` changes nothing if its pattern's mark, an ordinary key, was written after `seq`. The sequencer checks that with every step that writes, so it holds at any primary, and needs no new format.
Only a drop needs a mark. Every other change only adds to a layout, so a late copy of one finds that it holds already. A drop that finds no layout writes the mark too, or its late copy would find the next.

A bare `LAYOUT` stands for number 0. So the declarations of 0.9.0's libraries and of stock clients work as before, until that pattern is dropped. A bare drop is refused. It could have been allowed once, but a program that drops and declares again would then have been stopped between the two.

A client that holds a claim sends it, and the sequencer checks that too, without using a request number. If the reply is lost, the pipeline renews the claim before anything more is sent. So a change that the library gave up is never made among its later writes. A drop takes the name first. A declaration does not, since a standby program that declares at its start would fence the active one.

A library that meets a node of 0.9.0 during an upgrade sends the bare command, with the old risks.

## Cost

A library's change takes one more round trip, for the number, and waits for the client's earlier writes. Each pattern that was ever dropped keeps a key of 33 bytes. At first the last step took the room for that key, which left the layout pending on a full table ([K2401](bugs/K2401-drop-on-a-full-table-stayed-pending.md)), and any write could remove it ([K2402](bugs/K2402-any-writer-removed-a-drops-mark.md)). Now the first step takes the room, and raw writes and removals check that their key is no mark.
