# The manual against its promises

An outside reading of 0.5.1's documents found 27 places where they contradicted each other, and 16 where they promised less than the goal.
Where the product could keep the stronger statement, it was mended. Where it could not, that is a known issue, unless only the wording had slipped.

## Contradictions

| Subject | What became of it |
|---|---|
| The log names each write's user | The product was mended: it records the Unix user where there are no passwords. |
| `changes` and exports hold only acknowledged writes | The product was mended for `export --prefix` ([K13](bugs/K13-export-keeps-unacknowledged-write.md)). The guide now says which sources of `changes` can show it. |
| Overload fails no request | The product was mended: a connection that only waits for the node is never closed ([K32](bugs/K32-client-memory-deadlocks.md)). |
| Overload slows no reader | K30 |
| Three voters elect | K21 |
| A repeated number with other clauses gets an error | K19 |
| Reads never go back in time | K13 |
| A damaged folder is refused | K171, which this reading gave an id |
| A full table takes overwrites | K172, likewise |
| No peer or client ends a node | K24. A `CAPACITY` ends only the nodes that its operator lists in `--without`. |
| A wrong `memory` harms only its own node | K26, since a cold start needs all five voters. |
| A cut export is never imported | It held, since `import` refuses an empty file. The guide now says so. |
| Numbers stay below 2^53 | It held, since a restore refuses to pass that. The guide now says so. |
| A restore to a time, when clocks run back | It held, since the restore stops at the first later stamp. The guide now says so. |
| Only freshness depends on clocks | K12, for the date of a restore |
| Timers, when writers wait, the longest wait between handovers, the jump after a power cut, the log that is kept, the number of replicas, system calls in a local read, exactly once, the bindings' options, Java's exceptions, an open passwords file, and the assumption about restores | Slips of wording |

## Less than the goal

| Subject | What became of it |
|---|---|
| Speed, lag, rates and size, bursts, and a longer staleness bound on busy machines | These are figures of speed, which the README gives as missed. |
| Files deleted under a voter, and damaged values | The product was mended (K5, K1, K2). |
| A discarded number in a client | The product was mended (K16, K144). |
| Held clocks | K3 |
| Replicas apply a write that is then discarded | K13 |
| Catch-up ends, and slows nobody | K22 |
| A burst of loss starves nothing | K23 and K30 |
| Only standbys confirm, numbers skip, and catch-up uses TCP | These follow from the design, and the README lists them under its limits. A plain replica's confirmation would be of memory alone, and a number that a reader saw must not be used again. |
