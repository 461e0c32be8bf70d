# K257: The upgrade's way back lacked the last writes

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

By the changelog's steps, the backup was taken while writers ran. After a return to 0.5.1, the writes between that backup and the stop were missing, and 0.5.1 refused the archive once 0.6.0 had resumed it. On a second upgrade, plain replicas refused reads, since they remembered the cluster from before the restore.

## Cause

The steps did not say to stop the writers first, or to remove `cluster_file` after a return.

## Fix

They now say both.

## Test

Only the steps changed.

## Cost

Writers stop for as long as the backup takes.

## Tries and wrong guesses

None.
