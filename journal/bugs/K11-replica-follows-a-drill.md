# K11: a replica or an empty voter followed a drill that had the same key

Status: fixed.

## Found by

The project's documents, as a caveat. The outside checks of 0.5.1 showed it on real nodes, and found the late link.

## How it showed

A replica that was restarted while the live voters stalled followed a drill for good, and served its data as fresh. An empty replica or voter whose link came up 0.3 s after its start followed whichever cluster's frame came first.

## Cause

A restart was the way to move a replica to a restored cluster, so it forgot its cluster at every start. And the time in which an empty node listens for a second cluster was counted from its start, whether or not it could hear.

## Fix

- A plain replica writes its cluster's id to `cluster_file`, and a start takes that as if it were the `cluster` setting. After a restore the operator names the new cluster in that setting, or removes the file.
- An empty node listens for one election timeout from the first frame of a primary or a candidate, and does so again after any silence.

A node that has never run, and hears only the wrong cluster, cannot know. Only the `cluster` setting can tell it.

## Test

`test_a_replica_keeps_its_cluster_until_its_setting_names_another`, and the late link in `test_two_clusters_with_one_key_share_a_segment`.

## Cost

A restore has one more step on each replica. An empty node starts one election timeout later.

## Tries and wrong guesses

The report suggested forgetting a second cluster once it has been silent for some seconds. That was not built: a stall of the live cluster would then hand the node to the drill.
