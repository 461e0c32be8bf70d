# The voters' word

**Problem.** Only the primary could prove a table fresh. So each of its stalls, and each fail-over, refused reads on every node at once, and a gateway's other replicas were of no help.
A model traced five voters on a core each, at 150,000 writes a second, for 40 s on each of three hosts. The figures are percent of a follower's time.

| Host | Refusing | Whose stall: own, primary's, both | Two followers at once | With a second proof: one, and two at once |
|---|---|---|---|---|
| Noisy | 0.319 | 47, 36, 14 | 0.114 | 0.182 and 0.025 |
| Less noisy | 0.112 | 41, 37, 19 | 0.056 | 0.068 and 0.015 |
| Calm | 0.0008 | 0, 0, 100 | 0.0007 | 0 and 0 |

A replica whose primary is silent is usually not behind, since nothing commits. It only could not show that.

## Options

| Option | Result |
|---|---|
| A lease, in which no new primary may commit | Not built. Every fail-over would wait it out, and it rests on other nodes' clocks. |
| Heartbeats from a second core of the primary | Not built. It covers one thread's stall, and no fail-over. |
| A bound on the new primary's clock that is inherited from the old one | It gave old reads ([K606](bugs/K606-inherited-bound-misses-a-jump.md)). |
| **Asking three voters how far their logs go** | Chosen. It needs no lease, and only the asker's clock. In a prototype no standby refused in 65 of 66 stalls and fail-overs. |

[The design](../docs/design/freshness.md#the-voters-word) has the rules. A read in the silence lacks the writes that wait for the dead primary, as it does in any overload. So the word ends after 25 ms, each reading shows its age, and a reader can set a lower limit.

## What the rules are for

`word.pml` was written first, and breaks without each of its seven rules. Its searches hold 14,000 to 2.1 million states. Two writes with an election take 2.9 million, and passed once, but are too slow for the suite.

| Planted bug | Found by |
|---|---|
| `word-of-two` | `VotersWord.OfTwoThatLackACommittedWriteIsNotEnough` |
| `word-commits-on-one` | `VotersWord.CommitsNothingThatOneStandbyHasConfirmed` |
| `word-of-unjoined` | `VotersWord.OfAVoterThatRestartedWithAnOldFolderDoesNotCount` |
| `word-of-replaced` | `VotersWord.OfAReplacedVoterDoesNotCount` |
| `word-from-answer` | `VotersWord.CountsFromTheAskingHoweverLateTheAnswers` |
| `word-past-lease` | `Simulator.FixedSeedsPassWithTwoSites` |
| `stamp-before-commit` | `VotersWord.ThatCommitsAWriteLeavesNoNodeServingWithoutIt` |

Reading the prototype again showed three holes, none of which a seed had found:

- A standby whose log is being compared again confirmed stamps with a position of zero. The primary would have counted such a stamp without a record that this standby's testimony had shown as confirmed. It now repeats its last position.
- A commit mark that the word had raised could outlive a cut of the log, after the loss of three voters. A cut now lowers it.
- A proof from while a site was closed could have been prolonged once it opened.

The simulator's oracle took an opening with no number for a write that a table lacked. No read can tell the two apart, so it now passes over those. A primary's proof is still held to them, since a deposed primary's would otherwise show only if a write followed in time. The other way was to count an opening as a change once a voter has synced it, but then one slow disk refuses reads.

## Crowds

| Try, in the simulator | Result |
|---|---|
| Each inquiry gets an answer of its own, at once | A cluster of 256 replicas did not finish starting. Now over eight askers share a broadcast. |
| Asking whenever a proof is late | An overload of 256 replicas refused 49% of reads. Only a silence draws inquiries now. |
| Telling a silence by the time at which the last frame was read | That overload took 13 to 29 ms to settle, where 15 are allowed. |
| Telling it by turns in which no frame came | It settles as it does without the word. |
| No cap on inquiries | Not run: 1,000 replicas would send each voter 2.5 million a second, during its election. With the cap, 400 refuse nothing and 512 refuse 3% ([K580](bugs/K580-probes-in-a-stampede.md)). |

The slow settling was first blamed on the rule for stamps, and on the 13 µs that a standby takes to derive each asker's key. Without the rule, every seed gave the same time. The cause was that a slow replica took its own long turn for the primary's silence, and asking made the turn longer.
The greetings stay, since 64 keys would take a standby 0.8 ms in its first silence. Their own gain was not measured.

## What it costs

The age adds 22 instructions to a lone local read of about 3,100, and 2 to each read of a batch of 24. A remote read's reply has one more integer, and a connection for reads takes one more round trip to open.

## The wait before an election

A standby stood after 4 ms of silence, because a stalled primary had stopped all reads anyway. That deposed healthy primaries ([K992](bugs/K992-needless-elections.md)). Now a longer wait refuses no read, and only delays writes.

| Wait | Stalls that outlast it, of five voters in 180 s on a noisy host | Writes return after a freeze, in the prototype on eight shared cores |
|---|---|---|
| 4 ms | 14, and five primaries were deposed | 5 to 21 ms |
| **12 ms** | None | 15 to 26 ms |

A longer wait would leave too little of the 25 ms for the election and the replicas' probes. A death notice still ends the wait at once.
The log may now run 12 MB ahead of the standbys' disks, where it was 4 MiB, since that bound follows the wait.

## On 32 quiet cores

`benchmarks/targets silence` has these settings. Commits `b41821c` and `c24895d` ran in turn, three times each, on an EPYC. The later one has other changes too. A refusal counts on any node but the primary, until 100 ms after the fault.
A cell of times gives the range of the runs' medians in ms, and then the worst try.

| 16 replicas, 0.65 to 0.9 million `trading` writes a second | Tries with no read refused | The most that a node refused | One writer resumes after |
|---|---|---|---|
| The primary freezes, before | 0 of 30 | 4.5 to 4.6; 12.2 | 6.9 to 7.2; 7.8 |
| With the word, and a wait of 12 ms | 26 of 30 | 0; 2.2 | 14.9 to 15.3; 16.0 |
| It is cut off, before | 0 of 30 | 4.7 to 5.0; 14.1 | 8.9 to 9.1; 14.4 |
| With the word | 13 of 30 | 0 to 12.2; 17.3 | 16.7 to 16.9; 17.9 |
| Its process dies, with the word | 18 of 20 | 0; 0.8 | 5.2 to 5.5; 10.3 |

The other runs of the last row, and all of the older commit's, met their time limit. **The goal of 95 tries in 100 is missed.** The refusals that were traced after a freeze were of single replicas, at other moments than the fault's, and as long as those between the tries. A cut is [K1611](bugs/K1611-last-frames-of-a-lost-primary.md).

**64 replicas on those cores got worse.** At 0.2 million writes a second they saturate the machine, and every try refused reads with either commit. Between the tries, the older one refused 0.2 to 1.1% of reads, and the later one 6.2 to 7.4%.
That was not traced. The likely cause is that a late switch looks like a silent primary, and the inquiries then make it later. So a node now saves up 128 inquiries, and earns one in 10 ms. With that limit they refuse 0.1 to 2.3% with no fault, which is [still worse than before](bugs/K1560-more-refusals-on-saturated-cores.md).
