# Confirming from memory

A write is committed, and so visible, once two standbys hold it in memory. It is acknowledged later, once it is synced.
Raft has one mark for both. That is simpler: a restarted voter has forgotten nothing that it confirmed, and no
visible write is lost when every voter loses power. But it puts a sync before every replica's apply.

`experiments/confirm-after-sync.patch` commits only what the primary and two standbys have synced. Stamps are still
confirmed from memory, so freshness does not wait for a disk.

The machine and commands are those of [xdp-or-packet.md](xdp-or-packet.md#method), with `fields`. Times are in µs, one
for each run. No run had a wrong answer.

| | From memory | After sync |
|---|---|---|
| **16 replicas, 1.5 million writes/s** | | |
| `sequence_to_serve` p50 | 44, 49, 47 | 1,425, 1,229, 1,327 |
| `sequence_to_serve` p99 | 133, 141, 121 | 2,523, 1,982, 2,015 |
| `apply_to_serve` p50 | 10, 11, 11 | 85, 75, 84 |
| `ack_us` p50 | 1,376, 1,442, 1,262 | 1,442, 1,229, 1,343 |
| **64 replicas, 500,000 writes/s** | | |
| `sequence_to_serve` p50 | 68, 79, 73, 62 | 1,032, 1,229, 1,196, 967 |
| `sequence_to_serve` p99 | 991, 1,245, 229, 160 | 4,784, 14,156, 19,923, 4,391 |
| `apply_to_serve` p50 | 38, 49, 44, 34 | 82, 113, 112, 79 |
| `ack_us` p50 | 1,147, 1,130, 1,196, 909 | 1,016, 1,180, 1,147, 934 |
| **16 replicas, logs on tmpfs** (not alternated) | | |
| `sequence_to_serve` p50 | 48, 48, 40 | 54, 56, 57 |
| `apply_to_serve` p50 | 10, 11, 9 | 10, 10, 8 |

In two disturbed rounds at 64, `sequence_to_serve` p50 was 87 against 1,376, and 103 against 2,621.

- Writes become visible 28 times later at 16 replicas, and 16 times later at 64. Acknowledgements gain nothing.
- `apply_to_serve` starts after the commit, so it might have hidden the sync. It still rises past its 50 µs target. The
  likely reason is that a sync commits hundreds of writes at once, and they queue at each replica.
- With a sync that costs nothing, the gap is about 10 µs. So the gain is the disk's latency, and
  [this lab's disk is shared by five](acknowledgement-latency.md). A disk for each voter would narrow it, not close it.

## Choice

Confirm from memory. The cost is in the [protocol](../docs/design/elections.md#changing-primary): a restarted voter must join
before it counts, and an election of all five skips the numbers that readers may have seen. A visible write that was
never acknowledged can be lost if three voters fail together.
