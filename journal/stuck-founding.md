# A founding that never ended

**Problem.** Simulator seed 83018010204 at 5461cd9. Two processes stood as node 0, each with its own id. The first won, and its
opening record reached two voters before it ended. A third voter had by then voted for the second. That voter's folder was from
`init`, so it refused every log with a record in it, and the two refused every empty log. A founding needs all five.

| Option | Trouble |
|---|---|
| A voter never trades its id | Two candidates that split the voters are then stuck for good. |
| A voter remembers each id that it voted for | The promise has no bound on its size, and its format changes. |
| Any `init` folder votes for a log of opening records | Three lost disks that were given `init` could found again with two voters that had stopped just after the opening. |
| Only an `init` folder that has voted in a founding does so | Built. It got that vote request only after all five had granted a pre-vote for an unused log. |

Restored folders already voted for such logs. The seed passes with this change alone, and `testing/sim/founding_test.cpp` holds
both the case and the `init` folder that must still refuse. The model has the same rule, for up to two such records.
