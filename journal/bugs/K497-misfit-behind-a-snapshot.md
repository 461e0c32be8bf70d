# K497: a misfit was given as if it had taken effect

Status: fixed.

## Found by

Reading the fix of [K466](K466-restarted-voter-gives-a-misfit.md).

## How it showed

A standby logged a misfit, was cut off before the commit, and lost its table. It took a snapshot, retained its log, and `CHANGES` then gave patches that no table held.
It needs no write between that log and the snapshot. With one, the voter does not retain the log, which is why the first two tries at staging it got `GONE`.

By reading, raw records held the misfit on every node. So an archive stored it, and `changes` printed it unmarked unless it had a backup.

## Cause

Which writes were left out was known only to the nodes that had met them, and only decoded writes were checked against that.

## Fix

A table lists the writes that it leaves out in a system entry. So the list is in every snapshot, checkpoint and kept table, and under the state hash.
A node gives its log only as far as a table that agrees with another has applied it, which is the rule for [answering a write](../a-second-table.md). It gives a misfit's record without that write's changes, in every form.
So a consumer no longer has to start again, and a table that applies raw records meets no misfit.

This replaces the node's own tracking of doubts. A voter still copies the list into its folder, for `changes --log`.

## Test

`test_a_voter_that_took_a_snapshot_in_place_of_a_misfit_leaves_it_out_too` failed without the fix. It also reads raw records, an archive and the folder.
`Feed.NoFormGivesTheChangesOfAWriteThatWasLeftOut` and `Applier.TheReceiptOfAMisfitSaysThatItWasDropped` cover the record that is given.

## Cost

A node that has just started gives nothing until its hash has been compared. A table that is made from raw records lacks the list, and so has another hash after a misfit.
A folder whose voter stopped before it had a sound table again has no note, so `changes --log` needs `--backup` there.

## Tries and wrong guesses

These were weighed on paper.

| Option | Why not |
|---|---|
| Doubt whatever a voter logged and did not apply | Nearly every snapshot under load would end that voter's history, with no misfit anywhere. |
| Refuse raw records before a misfit too | The archive would get a gap over acknowledged writes, and `changes` could not show what led to the misfit. |
| Name the misfits in a later record | Every reader would have to look ahead. |
