# K1193: `inspect` named a folder that lacked acknowledged writes

Status: fixed.

## Found by

A model that tested the operator's tools on real nodes.

## How it showed

A folder was restored from the live site's backup through a warm voter's log, up to write 2. `inspect` preferred it to the live site's archive, which reached write 12.

## Cause

`restore` saved the backup's cluster as the folder's origin, although the state was in the warm cluster's epochs, which outrank all of the backup's. A roll through a recovery did the same.

## Fix

The origin is the cluster in whose epochs the state lies, or none if nothing shows that. `inspect` then refuses to compare the two, as it does for the warm folder itself.

## Test

`test_inspect_does_not_prefer_the_folder_that_lacks_writes`.

## Cost

A folder that was rolled past one recovery and stops before another names no cluster, so it cannot be compared with an archive.

## Tries and wrong guesses

Refusing equal ids whenever a restore lies between the epochs was considered. It would refuse a recovered cluster's own archive that ends in the inherited part of the log.
