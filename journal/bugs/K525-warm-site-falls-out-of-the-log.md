# K525: a warm site with no room to spare falls out of the log

Status: open.

## Found by

`benchmarks/sites.py rate`, on a host that stalled often.

## How it showed

Offered 1.5 million writes a second, the warm site held 19 needless elections. After about 45 s it was 18 million writes short of the live site's oldest, and said that it could not go on.

## Cause

Its top rate is about the live site's, and each new primary took over 100 ms to ask for records again. Why it held so many more elections than the live site is not known. [The link](../site-link.md#figures) has the figures.

## Fix

Only the delay after an election is shorter. A new primary asked the far nodes for their voters, though `site.partner` names all five, and so spent five to eleven round trips before it asked for records. It now needs two, or four if it meets the far primary first.

Over nine hand-overs with a round trip of 20 ms and a light load, run side by side, the time from the opening of the epoch until the request arrived fell from a median of 100 ms (96 to 105) to 55 ms (54 to 98). Earlier single runs under unequal loads on the host gave 106 ms (103 to 222) before the change, and 146 ms (58 to 257) after it, beside many other labs.

## Test

Only that benchmark shows the elections. A marked test that paused the warm site for longer than a short log lasts was dropped, since no fix of this bug would pass it. The simulator cannot show the bug either: it charges nothing for deciding or copying writes, and its live site keeps its whole log. `Feed.AsksNoNodeForTheVotersUnlessItMustFindThem` covers the search. `test_sites.py` checks that a stranded copy says so, and can still be promoted.

`test_a_copy_that_fell_out_of_the_log_catches_up_by_itself` is expected to fail. It stands for what is left to try: a stranded copy could fetch a snapshot of the live site. Its five voters would have to replace their state as one step of their own log, and keep the old state until then. That has not been built. Three designs were worked through on paper:

| Design | What stands in its way |
|---|---|
| The warm primary logs the difference between the two states as ordinary records. | The state is mixed until the last one, so a copy that can be promoted today could not be meanwhile. That risks writes which `WAITREMOTE` confirmed. |
| It logs that difference into a space of its own, and one record then makes it the state. | The table needs room for both. Snapshots, restores and the comparison of hashes all assume that a record without a number changes nothing. |
| One standby loads the live site's snapshot as it would a voter's, and keeps its old folder. It wins an election with its old log, and installs the snapshot as the first step of its own epoch, if that log still says `warm`. The others then load it from that voter. | The most promising. But that primary has applied what is not committed, which probes, rescues and the model rule out today, and its epoch must stay unopened for as long as two snapshots take. The simulator's live site must also learn to trim its log and give snapshots. |

Installing the snapshot within the old primary's epoch is unsafe. Two logs of one epoch would differ, so a promotion that had been acknowledged could lose an election to the longer log.

## Cost

None.

## Tries and wrong guesses

A backlog was thought to make the primary's turns long. It does not in the simulator: a turn copies about eight frames, sends eight and applies about 16 KiB, and `WarmBacklog` catches up on 2 MiB with no election. The simulator has no threads or page faults, so the copier's thread, which allocates a buffer for each reply, is not ruled out.

Slowing the live site's writers before the copy falls out of the log was weighed too. It would break the promise that no write waits for the other site.

Appliers and a longer `timers.election` at the warm site have not been tried.
