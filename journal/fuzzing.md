# Fuzzing the parsers, and reading the log and the clock against the kernel

## Fuzzing

A fuzzer cannot guess a tag or a checksum, so each target in `testing/fuzz` adds them to its input. The seeds come from
our own encoders, and a unit test checks that each is accepted. `scripts/fuzz` runs them with libFuzzer under the
address and undefined sanitizers.

Two rounds, one with value profiles and one with inputs of up to 8 KiB from the start, on a busy machine:

| Target | Reaches | Seconds | Runs | Faults |
|---|---|---|---|---|
| envelope | Headers, lives, the replay window | 330 | 742,090 | 0 |
| follower | Messages into a standby | 510 | 276,671 | 0 |
| primary | Messages into a new primary that is taking writes | 660 | 94,927 | 0 |
| resp | The parser, clauses, sequencer and applier | 480 | 217,953 | 0 |
| segment | Survey, catalog and cursor, over up to four files | 330 | 31,209 | 0 |
| changes | Decoder, applier and table | 330 | 554,445 | 0 |
| snapshot | Checker and loader | 330 | 495,665 | 0 |
| import | CSV and JSON Lines, and the round trip through export | 330 | 40,805 | 0 |

Finding nothing says little about a harness, so four checks were removed on purpose. Two were missed at first:

| Check removed | First harness | After the change |
|---|---|---|
| A snapshot's entry lies within its block | Found in 608 runs | |
| Only voters confirm | Found in 1,399 runs | |
| A frame has room for its tag | Missed in 52,783: the cipher is assembly, which the sanitizer does not see | Found by the seed, with an assertion |
| An opening has its full size | Missed in 30,762: `changes` never advanced a point | Found in 1,922 runs |

Those four inputs are `testing/fuzz/regressions`. The envelope's change and that of `changes` came between the rounds.

Not fuzzed: RESP sessions and commands other than writes, the catch-up connection, segment labels, the promise and
checkpoint files, a plain replica, and the clients' reply parsers. `segment`, `import` and `primary` make only 100
to 150 runs a second, so they are the least explored.

## The log and the clock

| Assumption | What the kernel says | Result |
|---|---|---|
| A direct write is durable | open(2): `O_DIRECT` gives none of `O_SYNC`'s guarantees | Holds: each batch is followed by `fdatasync` |
| Reserved space can be read after a crash | fsync(2): `fdatasync` covers the metadata needed to read the data | Holds |
| A rename or removal is durable | fsync(2): only after a sync of the folder | Holds. A start also syncs the folder and the last segment, which a killed process may have left unsynced. |
| Loads follow the clock read | The vDSO orders the counter after earlier loads, not before later ones | Harmless: a deadline loaded early is older, and is compared with a later time |
| The clock runs during a suspend | It does not | Was documented. Added paused virtual machines and restored processes. |
| `timens_offsets` describes this process | `proc_timens_show_offsets` shows the namespace for its children | Differs only after `unshare`. Documented in the reader's limits. |

## A refused write that is applied later

A client that gives up a connection sends its writes again on another. If those get `FULL`, the first connection can
still be read later, when there is room. This was found by reasoning, and the late write was not reproduced.

Three cures were considered and not built. A fence on the primary does not bind another node that still holds the
old connection and is elected later. Using the numbers up with empty writes breaks resuming by `last_request()`.
Waiting for the old connection to close never ends if its host is dead.

So the clients say what they know: a refusal of a number that was also sent on a lost connection is `unknown`. It is
cautious, since most lost connections deliver nothing. A restarted client does not know what the dead one sent.

`ONCE c 1` with `FORGET c` in one write left no record, so a resend was applied again. No client needs it, and it is
now refused.
