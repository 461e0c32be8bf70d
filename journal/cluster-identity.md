# Cluster identity

## The problem

In 0.3.0, wiping one standby, restoring a backup into its folder and starting it erased a healthy cluster: 100 of 110
acknowledged writes were gone from all five disks. `restore` raises the epoch on purpose, so that its folder wins an election
against four blank ones. Nothing told the other four that they were not blank. A folder of an unrelated cluster with a
higher epoch did the same. The simulator and the model had missed it because their only bad disks were old or empty copies of the same history.

## Where the id comes from

These were worked through on paper, and only the last was built.

| Option | Why not |
|---|---|
| The key is the id | Drills and test clusters share the key, and the key rotates. |
| A setting chooses the id | Settings are copied. A test cluster with production's file would have production's id, and could erase it. So the `cluster` setting only selects among ids that exist. |
| `restore` derives the id from the backup, so that five restores agree | Restore once, run for a week, and restore the same backup on one standby: same id, higher epoch, and the original fault is back. |
| `restore` and `init` draw a random id | Five restores of one backup would be five clusters, and 0.3.0's folders need another way in any case. |
| The first all-five election draws it | Chosen. One rule covers `init`, `restore`, `recover` and 0.3.0. |

## When it becomes final

Binding a voter at its vote, or at the first frame of the winner, can wedge: the winner crashes, one voter is bound to
X, and the others go on to vote for Y. So the id is saved with the vote and stays tentative until the voter knows that an epoch has opened.
An opening after an all-five election needs all five to sync it, and from then on only a log that holds it can win.
The model checks this as `one_cluster_opens`.

Before that there is no id to compare, so founders are compared by their histories. A restore already shows in a history as a
jump of over 2^20 epochs, which also recognises restores made by 0.3.0. A flag in the opening record would not have.

## What `init` means

A folder from `init` used to count as one of the three founded voters in any all-five election, so three `init` folders hid three lost disks.
Treating it as empty when it meets an existing cluster would have been safe, and friendlier to someone who runs `init` on a replaced voter.
But then the four blank voters of a drill would follow the live cluster as twins, and could take a seat when a real voter restarts. So `init` now means
"for a new cluster" and nothing else, and the node says how to empty it.

## Mistakes on the way

- An empty node first counted any cluster's vote requests as evidence of a second cluster. One foreign folder, which asks for votes for ever, would
  then have kept every restarted replica out. Only primaries count.
- The advice first followed the majority: a node that heard three strangers was told to empty its folder. A lab test with three
  `init` folders showed this advice going to the last two voters that held the data. A member now gives way only to members.
- Ignoring a stranger's messages was not enough. The envelope learnt MAC addresses by node number, so the other cluster's node 3 drew this
  cluster's unicast frames. It now learns only from its own cluster.

## Capacity

The capacity could have been a system entry of the table, as discarded numbers are, and would then have travelled with snapshots for
free. But it would change the state hash without taking a sequence number, so two nodes at one number could differ. It went into
`log::Point`, at the price of a migration of 8 bytes.

`retransmit_buffer` was first meant to go into the log too. A logged value can only rise safely, and 0.3.0 let operators lower it.
Equality was needed only so that a standby can hold all that is unacknowledged, which the voters' minimum gives without any agreement.

## Evidence

Without each of its three new rules, the model loses an acknowledged write within one election. The simulator's new
faults are `fresh_disk`, `restored_disk`, `foreign_disk` and `upgrade`, and it doubles `memory` and the buffer halfway through each run.
