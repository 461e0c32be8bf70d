# Checksums on the libraries' connections

## The problem

Through a relay that flipped one bit, a library's 1000 was stored as 9000, and a stored 1024 was read as 1025 ([K991](bugs/K991-damage-outside-the-table.md)). TCP's 16 bits are made again by every proxy, TLS is optional, and neither covers a node's buffers, where a request can wait for seconds.

The libraries already followed each command with an `ECHO` of a tag, so that a reply which a proxy had added or lost answered no other command.

## Options

| Design | Verdict |
|---|---|
| A last clause `SUM` in each write, and a sum in chosen replies | Not built. It leaves out reads' keys, claims, `INFO` with its book, and errors, and a flip in any of those changes an answer. Each command would need its own rule. |
| Turn sums on with a command, and let both ends count requests | Not built. It saves eight bytes a request. But that command is itself unprotected, and the node must count replies that it encodes out of order. |
| A sum for each piece that is sent | Not built. It would be the cheapest, but it ends at the socket, and does not tie a reply to its request. |
| **One word before each request, with a tag and a sum, and one string after each reply** | Chosen. It is one rule for all commands, and it replaces the `ECHO`, so a node parses and answers one command where it had two. |

The word has 24 bytes with its framing, where the `ECHO` had 28. The string after a reply has the same 14 bytes as before.

## What the design had to cover

- **Damage to the framing.** If a `*` or a length changes, a node could take the rest of a value for a command. So a connection that has had one sum needs one on every request, and the node reads nothing after a bad one. The test's value is itself a write.
- **A length that grows past a limit.** The node would answer "too large", and the library would report a sound write as rejected. The node now sums an oversized request as it passes over it, and gives that error only if the sum holds.
- **A request that waits.** It is checked each time that it is offered, and not when it arrives.
- **A large read.** Its thread sums each piece as it encodes it, before the piece waits for the connection's thread.
- **A proxy that reconnects in silence** would lose `CLIENT RAW`, and the library would take a number's digits for stored bytes. So a sum itself makes a connection raw.

The sum is the processor's CRC32C instruction in a loop. ISA-L is faster on long messages, but the client links no such library, and a write has about 300 bytes.

## What it does not do

The library sums a write as it queues it on a connection, and not as the caller builds it. Its window of unanswered writes is in the caller's own memory.

The node checks the words, and then encodes and sums its own form of the request. Checking after that step would close no gap, since the new form is written before any sum of it can be. One sum from the caller to the sequencer needs a request that the node does not have to translate.

If damage breaks a reply's framing, the call fails as it does for any reply that no node gives, and its writes stay pending. Other damage costs only a new connection.

The benchmark's own connections send no sums, so its figures leave this cost out.

## Since then

The libraries' writes are now [binary](binary-requests.md), with a checksum that is also their receipt's hash. They are summed as they join the window, and the benchmark sends them too. Other commands are as above.
