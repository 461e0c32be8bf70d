# K52: one slow or dead server ended an archive for good

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the clients and tools.

## How it showed

With 600 ms syncs on the standby that it read, the archiver ended with 17,373 of 72,500 writes. An archiver that restarted while its one `--server`
was down exited at every start, until the voters had dropped its place.

## Cause

The archiver left a voter only after a second of silence, however far that voter's disk was behind. It forgot the voters' addresses when it stopped.

## Fix

Every 250 ms it asks the primary for its newest write. It leaves a standby if it has not reached the previous answer, has spent most of the time
waiting for that standby, and the primary still has its place. Without the last two conditions, an archiver with a backlog would give up the stream
that keeps a voter from dropping that backlog.

The archive's label holds the voters' addresses, and an archiver that has them waits for any voter.

## Test

`test_it_leaves_a_standby_whose_disk_lags` and `test_it_resumes_while_the_server_that_it_names_is_down`.

## Cost

Four `INFO` requests a second to the primary.

## Tries and wrong guesses

The first test of the slow disk passed on 0.5.1. Its burst overflowed the standby's ring, so the standby paused its log, and the old archiver left it
for its silence.
