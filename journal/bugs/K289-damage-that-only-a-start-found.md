# K289: a running voter missed damage that its next start refused

Status: fixed.

## Found by

An outside check of 0.6.0, for a spare's label. The other cases came from listing all that a start reads.

## How it showed

One bit flipped in a spare segment's label, and the file's time stayed the same. The voter reported no trouble in 40 s, and then refused to start. So a quiet cluster could gather bad folders unseen, and learn of them after a power cut.

These went unseen too:

- damage to the first header of a segment that holds no records;
- a bad sector in a spare, or after the log's end, where a start searches for batches;
- a file `restoring` that was copied into the folder;
- a folder or a file that the voter may no longer write.

A bad sector in the promise was found, but it ended the node, whose memory could have replaced that file.

## Cause

The proofreader read what the log's catalog lists, which is the batches that hold records. A start reads what the folder lists.

## Fix

The proofreader takes its segments from the folder. It checks each label and first header, and reads every block that has not been freed. Any failure to read a file that is still there counts as damage.

The look that a voter takes every 100 ms also covers `restoring`, which is put aside once the folder has been made again, and permissions. A voter that lacks one stops confirming until it has it back, as one that cannot look into its folder already did.

## Test

The five cases of `RotTest.WhatAStartRefusesARunningVoterMends` each show that a start refuses the damage, and then that a running voter mends it.
They fail without the fix, as do `WatchTest.AStrayMarkOfARestoreIsPutAside` and two new cases of `test_a_wrong_mode_for_a_moment_costs_no_file`.

## Cost

A round also reads three spares and the rest of the newest segment, which adds up to 8 s, and any log that is retained from before a snapshot. Each look makes one more system call for each file.

## Tries and wrong guesses

Asking the segments' keeper for its spares was weighed. It would miss a segment that the log has taken and not yet written to, which neither it nor the catalog lists.
