# What the last fixes of losses cost

Layouts, tickets, sector stamps, the replicas' witness and the check for holds all lie on the path of a write or a read. Each has its own count of instructions in its entry. This is their cost together, on a cluster.

Release 0.8.0 and `32903756` ran `SEED=7101 benchmarks/targets eight` in turn, three times, on a quiet 32-core EPYC. Each run offers 8 replicas more `trading` writes than they hold, for 5 s, and checks every answer. The later commit names its fields, and stores the same bytes in keys of four layouts. Its connections send no [checksums](sums-on-the-wire.md).

| Million writes a second | 0.8.0 | With the fixes |
|---|---|---|
| Logs in memory | 1.24, 1.22, 1.22 | 1.26, 1.22, 1.29 |
| One hot account | 1.16, 1.21, 1.18 | 1.19, 1.18, 1.43 |
| Logs on a real disk | 1.07, 1.07, 1.09 | 1.04, 1.06, 1.12 |

| ns a write | 0.8.0 | With the fixes |
|---|---|---|
| All client threads, with logs in memory | 1,627, 1,584, 1,560 | 1,852, 2,012, 1,780 |
| The log's thread, on a real disk | 140, 136, 143 | 127, 125, 103 |

The rate is unchanged, since a standby limits it. The client threads take about a sixth more time, which will matter where the primary is the limit. The sector stamps cost the log's thread nothing that shows.

The stamps' offsets in the benchmark's records now take 3 places where they took 20, so the two workloads are close but not the same.
