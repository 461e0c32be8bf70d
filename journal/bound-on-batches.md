# The tail at moderate rates, and a bound on batches

**Problem.** At 500,000 `trading` writes a second, half of what it could carry, release 0.6.0 served a write after 1.1 to 6.3 ms at p99. No long turn explained that.

**How we knew.** At that rate a batch holds 1.4 to 2 writes. A batch of one cost the sequencer 1,640 to 2,010 ns, where 0.5.1 took 470 to 960, so the sequencer was 80 to 94% busy.
A backlog should make batches grow, and so cure itself. But both queues were bounded only in bytes. A trace showed about 150 batches in the sequencer's queue, still of two writes each,
with the connections' queues filling behind it. That lasted for up to half a second, until the workload's next silence.

**What was chosen.** The sequencer's queue admits 16 batches, and each connection four more. A connection that must wait gathers its next writes in one batch.

The labs had 8 replicas and 1 million keys, on a 32-core EPYC of family 25.

| `send_to_serve` at 500,000 writes/s | p50 / p99 of each run, µs | Queue at p99, batches |
|---|---|---|
| 0.6.0 (the host withheld 1 to 3% of the time in the last two) | 105/1,130, 213/1,638, 926/4,456, 909/6,291 | 139 to 151 |
| Only the bound on batches | 143/426, 126/438 | 15 |
| Only the [cheaper checks](cost-of-safeguards.md) | 115/244, 121/852 | 18, 124 |
| Both | 101/219, 122/252, 128/508 | 14 to 15 |
| Both, on a quieter host | 96/213, 94/252, 114/270, 123/295 | |

The cheaper checks alone only make the trap rarer: one of their two runs fell into it. Four more runs had elections while the host withheld 1.7 to 4.1% of the time, and gave 8 to 21 ms.
Two were of 0.6.0, and one was of each half of the fix.
