# A trading workload whose every answer can be checked

## The problem

The published rates were for one small patch a write. A realistic mix has guarded adds, whole records, and keys that come and go,
and it must still be checked as strictly: a reader has to tell from one value, alone and quickly, which writes the state held.

## What was chosen

- **Every value names its version:** the last write, the last patch and the last put. All other bytes follow from those and the key,
  so the reader makes the value again and compares. The plan says which three writes belong together, and which write came next.
- **The balance is a function of the write's index,** so an add's amount is the difference between two stamps. `fills` uses amounts that
  sum to zero, and can check balances only at the end. Here every read checks them. Each guard's limit is exactly the sum expected.
- **A missing key names no write.** The reader takes the newest write that the node has already shown on that connection, and
  infers the key's next removal from there. A wrong "missing" escapes only if the key was created after every write that the node has
  shown to this reader. Sending each missing key to the auditor would be exact, but that one thread could not keep up with the readers.
- **Very hot accounts are shared by all eight connections,** each adding to its own eight bytes. Otherwise "70% on one account" would
  have meant eight accounts, and no contention in the primary's overlay.
- **One plan is moved across the keys.** Drawing enough writes to reach 30 million keys would take about 3 GB. The plan covers a million keys
  in 150 MB, and each repeat uses the next million. So a large run has cold memory all the time, but its hot set is no larger.

By default a write has 3.37 clauses besides `ONCE`, makes 2.89 changes, carries 118 bytes of values, and adds 190 bytes to the log.

## What the generator costs

`bench_benchmark` gives 260 ns to generate a trading write, on a quiet EPYC (family 25), and 39 ns for `fields`. With its sockets, one
thread is good for well over a million writes a second, so the benchmark starts a thread for each million.

## A trap: logs in memory

With the voters' folders on a tmpfs, every design of the primary stopped near a million writes a second, and the primary reported almost no
waiting. A profile of the whole machine showed the five `segments` threads busy allocating fresh pages. The logs fell behind, and the
clients' `ONCE` windows (65,536 writes in all) filled before the primary's own limit on unacknowledged log did. Segments are recycled only
after the first checkpoint, so a short run never gets past this. Before such a run, touch the memory once, and mount the tmpfs with `huge=always`.
