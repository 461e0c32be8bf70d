# The RESP server

One thread had to take 3 million pipelined writes a second and serve 3.4 million 400-byte values a second, keep
replies in order, and let no client stall another.

## The design

- **Turns.** A connection gets one read of at most 64 KiB and about 64 KiB of replies, then goes to the back. It
  sits in exactly one list, by what it waits for: the socket, the node, freshness, memory or the channel.
- **No batching timer.** The writes found in one read leave together, 256 at most, so a lone write leaves at once.
- **Order without stalling.** Stopping at every request that is not a write would have been simplest, but would
  cost pipelined `MULTI` blocks a commit round trip each. So replies that are known at once are held behind the
  outstanding writes. Only reads and the operators' commands wait for those writes.
- **A severed connection stays open.** Closing it after `NOTPRIMARY` would help connection pools. But stock clients
  then resend on a new connection, and a later write could be applied without an earlier one.
- **Metrics use a small HTTP loop of our own.** cpp-httplib waits with `select()` unless it is built otherwise, and
  Debian's flags do not ask for `poll()`. A node with 10,000 clients has descriptors beyond `select()`'s reach. This
  came from knowing the library and reading its flags; the failure was not reproduced.

## Measurements

`build/resp_benchmark` runs one server thread over loopback TCP, behind a node that answers at once. Keys are
uniform over a million 400-byte records, which is harsher than the skewed benchmark. The 32-core VM was shared with
other builds and labs throughout (load average 6 to 95), so the ranges are wide.

| Load | Result |
|---|---|
| Lone `PATCH`, round trip | p50 14 to 17 µs |
| Lone `READ`, round trip | p50 13 to 16 µs |
| `PATCH`, 32 in each send | 2.4 to 3.3 million/s |
| `PATCH`, 512 in each send | 7.7 to 12.1 million/s |
| `READ` of one key, 128 in each send | 2.3 to 3.5 million keys/s |
| `READ` of four keys, 64 in each send | 3.2 to 4.3 million keys/s |

Reads of one uniformly chosen key mostly miss the 3.4 million target. Their largest cost in the profile is
`Reader::prefetch`, which is waiting for memory. An attempt to measure the same on a spinning lab, at a load average
of 95, lost its primary in one run and fell far behind in the other, so it gave no usable figure.

On a replica in that lab, a Python client's `PING` took 30 µs at p50, both alone and beside 10,000 idle connections,
and 51 µs beside 10,000 parked reads. A turn retries at most 32 of those.

### Growing buffers

The first version read 1.8 million single keys and 2.1 million keys in fours. The largest cost was not the table but
`ByteQueue::move_to`. An idle connection holds no buffer, so each turn's replies doubled their way up from 4 KiB, with
a `std::ranges::copy` that GCC 12 compiles to a byte loop. One jump to 128 KiB and a plain copy gave 3.0 and 4.3
million. The benchmark's client changed from sleeping to spinning in the same step, so not all of that gain is the
server's; the function did drop out of the profile's top twenty.

### Prefetching

Million keys a second, in two runs of each:

| Variant | Huge pages, 1 key | Huge pages, 4 keys | 4 KiB pages, 1 key | 4 KiB pages, 4 keys |
|---|---|---|---|---|
| None | 1.58, 1.52 | 2.86, 3.34 | 0.95, 1.22 | 2.39, 3.04 |
| Parse 16 requests, fetch all their slots, then all their entries | 3.50, 2.55 | 4.14, 3.83 | 2.50, 2.99 | 4.17, 3.91 |
| Parse 64, and fetch two to four requests ahead of the one being served | 3.90, 2.44 | 5.63, 3.28 | 1.81, 2.32 | 2.74, 3.42 |

The guess was that the staggered form would win, because it overlaps misses with encoding. It lost six of the eight
pairs, with noise as large as the differences, so the simpler burst stayed. The other is
`experiments/staggered-prefetch.patch`, and deserves a second run on a quiet machine.

## Honest writers taken for hoarders

When writes of over 4 KiB filled `buffer_memory`, 520 of 1,000 connections that kept sending and reading were closed in one run. Those that waited for memory
kept what they had read ahead, and a budget that was refilled at once looked as if it had never had room.

Now a large request takes all its room at once, reads little ahead while memory is short, and room is noted before the waiters take it. The price is throughput while a
16 MiB budget is full. Against an instant fake node, 4 s of 20 KB writes fell from 329,000 to 187,000, and of 260 KB writes from 91,000 to 54,000. Each is one run on a busy machine.

The first version also counted the room that an eviction had made, which restarted the 2 s wait. Sixty stalled requests then held up a large write for 22 s, where
it had been 7. That room now counts only after 100 ms, and it is 7 s again.
