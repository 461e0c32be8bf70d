# Reads in batches

## The problem

In 0.8.0 no library could pipeline reads. One C++ thread got 33,000 a second, and sixteen got 111,000, from a node thread that serves 1.08 million to
a pipeline. Each read had its own send and receive, which cost the node 8 µs against 0.9. Locally, a C++ batch took 0.23 µs a read, but Java took 1.8 µs
with two crossings of JNA and 800 bytes of garbage, and only C++ had batches. The goals were 700,000 remote reads a second from one thread, and local
checks of 0.4 µs from Java and 1 µs from Python in a batch, and 2 µs from Python alone.

## On quiet cores

`benchmarks/reads.py --accounts 100000 1000000 --seconds 0.4` ran **once** for each commit on an idle 32-core EPYC, with a lab that polls and every answer checked. Cells are ns a check of two named fields, with 100,000 / 1 million keys. No read was refused.

| | `b41821c` | `83cdf85` | In a batch | Whole values, in a batch | Goal |
|---|---|---|---|---|---|
| Local, C++ (64) | 317 / 401 | 299 / 370 | 85 / 91, and before 102 / 120 | 90 / 110, and before 86 / 114 | |
| Local, Java (64) | 1,379 / 1,221 | 1,405 / 1,330 | 182 / 200, no garbage | 170 / 230 | 400: met |
| Local, Python (64) | 1,056 / 1,088 | 1,020 / 1,359 | 638 / 450 | 790 / 504 | 1,000, and 2,000 alone: met |
| Remote, C++ (1,024) | 50,667 / 40,385 | 48,319 / 53,715 | 446 / 488 | 544 / 647 | 1,430: met |
| The same, in batches of 64 | | | 1,267 / 1,397 | 1,558 / 1,681 | |
| The same, in batches of 16 | | | 3,305 / 3,226 | 3,459 / 3,803 | |
| Remote, Java (1,024) | | | 601 / 583 | 733 / 816 | |
| Remote, Python (1,024) | 50,504 / 50,301 | 60,851 / 50,714 | 1,937 / 1,441 | | |
| Remote, C++, 4 threads | 18,757 / 17,979 | 21,817 / 17,807 | | | |
| 16 threads | 17,204 / 16,109 | 11,126 / 10,981 | | | |
| 64 threads | 17,547 / 16,925 | 4,027 / 4,353 | | | |

A small batch is bound by its round trip of about 50 µs, and the largest is at the node's roofline, given below. Threads that share the pipeline make 230,000 to 250,000 lone reads a second, so only batches reach 700,000.
Some lone reads were slower, and one run cannot tell that from noise. The worst was a whole value from Python with a million keys, at 1,715 ns against 1,068.

**All times below are from two shared cores of a Xeon whose load was 40 to 95, with the whole lab on the same two.** They vary by a factor of two, so trust
the instruction counts and the processor times more.

## Remote batches

A new command could carry a whole batch, but it would need the node's rules for waiting, memory and large reads a second time. So a batch is a pipeline
of `READRANGEAFTER`, with the checksums that every request has. Neighbours that need the same number share a command. If that is refused for what may be one
key's reason, its queries are asked again one by one.

Batches of 1,024 whole values of 400 bytes, in ns a read, as the range of three runs:

| Ranges in a command | Node's processor | Client's | In all |
|---|---|---|---|
| 1 | 1,215 to 1,275 | 750 to 775 | 2,040 to 2,150 |
| 8 | 608 to 712 | 449 to 501 | 1,130 to 1,300 |
| **32** | 593 to 694 | 447 to 510 | 1,080 to 1,400 |
| 128 | 489 to 534 | 427 to 457 | 940 to 1,110 |

One command for each read misses the goal. With 128, a value over 8 KiB would take the node's path for large reads, which starts a thread, and with 32 only
one over 32 KiB does. The two ends took turns on these cores. With a core each, the node's 0.6 to 0.7 µs is the roofline. Its profile is flat but for cache misses.

A number that the client has shown may be discarded at any moment, so its check must follow the reads. The first design kept what had arrived when a
connection was lost. Those readings lack their checks, so now nothing counts until a node's last reply.

## Threads

The writes' pipeline has a leader that does the I/O for all. For reads that would put each behind any that a node holds for its number, for up to 60 s. So
lone reads that come while others are on their way form a round, which is simply a batch. A round that takes over 0.5 ms loses its place.
Python's reads go alone, since a signal handler in the leader could wait for a thread whose read it carries.

| Rounds at once | 32 threads: ns a read | Node's processor | 4 threads: ns a read | Node's processor |
|---|---|---|---|---|
| 1 | 5,900 to 7,100 | 1,700 to 2,000 | 16,000 to 26,000 | 4,600 to 7,000 |
| 2 | 6,800 to 10,100 | 2,500 to 2,700 | 19,000 to 25,000 | 6,100 to 7,300 |
| **4** | 8,100 to 11,900 | 4,200 to 7,900 | 19,000 to 29,000 | 10,400 to 13,500 |
| No limit, as before | 16,600 to 18,900 | 9,900 to 11,200 | 20,000 to 34,000 | 9,300 to 14,500 |

One place is best on two cores, where threads cannot overlap anyway. With cores to spare it makes the second thread wait for the first's round trip. Four
leave up to four threads as they were. That choice should be taken again on quiet cores.

A lone read's client runs 6,400 to 6,700 instructions, and ran 5,000 to 5,300. That includes the reading's age and the new framing. It is about 0.4 µs of a
round trip of 25 to 60, which the timings cannot show.

## Java and Python

One C call fills the caller's buffer, so Java reads answers in place. A `Batch` keeps its queries on Java's heap, and checks their bounds as it copies them
for C. A lock in each of its methods would cost about as much as the read, and without either, a race could crash the program. Python makes its tuples directly,
and reuses the last sequence number's object. A reading's age is an attribute, since programs unpack two items.

A check reads two fields of one account by name, and the time includes building and judging it. Keys follow Zipf's law, beside 50,000 writes a second.
Cells are ns a check, as the median of three runs, with 30,000 / 300,000 keys. Old and new took turns.

| | Before, alone | Alone | In a batch | The batch's worst run | The batch in one calmer run, with no writes |
|---|---|---|---|---|---|
| Local, C++ (64) | 819 / 639 | 599 / 744 | 166 / 203 | 211 | 204 |
| Local, Java (64) | 5,555 / 4,443 | 7,350 / 10,305 | 926 / 514, no garbage | 1,504 | 346 |
| Local, Python (64) | 2,902 / 2,905 | 2,522 / 2,809 | 908 / 1,121 | 1,166 | 797 |
| Remote, C++ (1,024) | 42,575 / 53,189 | 22,347 / 58,506 | 1,481 / 1,482 | 1,492 | 845 |
| Remote, Python (1,024) | 58,745 / 47,165 | 60,236 / 37,035 | 3,444 / 3,127 | 5,248 | 2,560 |

A lone check from Python took 1.2 to 1.6 µs of its thread's processor time. Java's lone read looks slower here, though its path gained only one word to copy.
Its runs were 0.4 s, in which the compiler's threads shared those cores.

## Names

Each place in a query now remembers the layout and field that it had last, which saves the hash and the search. The plan's arrays are no longer filled twice.
Instructions for a local check, by Callgrind:

| | By range | By name, before | After |
|---|---|---|---|
| Two fields of one key, in batches of 16 | 1,023 | 1,242 | 1,004 |
| The same, alone | 1,707 | 2,527 | 2,259 |
| One field of three keys, in batches of 16 | 1,455 | 2,439 | 2,009 |
| The same, alone | 2,141 | 3,698 | 3,238 |

So the gap is closed only for the first row. What is left is about 120 instructions for each field, spread evenly over matching the key, comparing the name
and making the value, and 100 for each query. A lone read also looks up the layouts' version, for about 430. Only a version in the table's header could save that.
