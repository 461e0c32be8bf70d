# K171: Damage to the last batch passed for a torn write

Status: fixed.

## Found by

A reading of the manual against its promises.

## How it showed

The promise says that a voter with a damaged folder refuses to start. One whose last batch was damaged started, even after a clean stop, and `inspect` passed it. So `recover` or `restore --log` from that folder would drop acknowledged writes without a word.

## Cause

The promise named the newest segment, but not where the log ended in it.

## Fix

A clean stop saves the promise once more, with the log's end. A start and `inspect` then miss the last batch. Both labels hold the same vote afterwards, so damage to one of them loses nothing either.

After each sync, and before it confirms anything, a voter copies the batch's header to the file `last-batch`, with no sync. The kernel keeps that through any crash of the process, so a start, `inspect`, `recover` and `restore --log` miss the batch.
The header has its segment's random salt and a checksum, so an old, torn or foreign copy refuses nothing.

A power cut may lose that copy. But a primary logs a mark when writes pause, so the last batch holds a write only if the power failed under load, or within `timers.probe` of a write.

So `recover` and `restore --log` no longer take any log's end on trust. Each says where the log ended, and that it cannot show that no later write was acknowledged.
If any part of a batch follows, even half a header, they say that it is left out and may hold acknowledged writes, and `inspect` calls the tail torn. That holds for an archive too.

That left a start unable to tell, and we took this for a proof that no fix is complete. Take a voter that lost power while it wrote a batch, and one that synced the batch, lost power before its next write reached the disk, and later had the same bytes damaged. A torn block may hold anything, so their folders are equal, and the first must start.
With any number of syncs for a batch, damage to what the last of them wrote leaves a folder that a power cut leaves too.
The voter counts as having an old disk, which the cluster tolerates on two at once. The damaged writes cannot be read from that folder either way.

Each batch now ends with a [parity block](../log-parity.md), in the same sync. So one bad block costs no write, and nobody needs to tell a tear from damage. Two bad blocks in that batch still passed for a tear, as did one in the promise's newer label.

The proof's flaw was "a torn block may hold anything". A disk writes each sector whole or not at all, so since format 7 [each sector has a stamp](../sector-stamps.md), in the log and in the promise, and a start tells the two apart.

## Test

`test_damage_to_the_last_batch_of_a_clean_stop_stops_the_voter` and `test_damage_to_a_synced_last_batch_is_found_after_a_crash` fail without the fix, as does `DiskTest.DamageToASyncedLastBatchStopsTheStartAfterACrashToo`.
`RebuildTest.NoLastBatchIsLeftOutInSilence` was seen to fail without the tools' part.
`CrashTest` tears the new file with all others. `test_two_bad_blocks_in_a_synced_last_batch_are_found_after_a_power_cut` failed until the stamps came, and `LastBatchTest`, `VoteTest` and `test_damage_to_a_vote_is_survived_or_found_after_a_crash` came with them.

Two tests stage a torn write by flipping a byte of a synced batch, which is now rightly called damage. They also empty `last-batch`, which a real torn write would not have reached. Since the stamps, they and the tests of `last-batch` zero a sector in two blocks instead.

`ParityTest` spoils each block of a log in turn, and `test_one_bad_block_in_the_last_batch_costs_nothing_after_a_power_cut` does so to a real voter. The older tests of damage now spoil two blocks of a batch, where they spoilt one.

## Cost

One more sync at each clean stop, and a write of 48 bytes to the page cache for each sync of the log.

The parity adds 4 KiB to each batch, which doubles the smallest.

## Tries and wrong guesses

The first account called every crash hopeless. That holds only for a crash of the machine.
Syncing `last-batch` before each confirmation was built, and finds the damage unless it takes that file too. It saves no write, since the batch is unreadable either way, and the tools can speak without it.
At 2,000 writes a second on a busy host, the median acknowledgement took 29 to 51 ms in place of 9 to 25, and with 5 ms added to each sync, 33 to 67 ms in place of 21 to 28.
It also halves what a slow disk can log, and as built it brought back [K198](K198-two-syncs-count-as-one.md), whose test failed. So it was undone.

Writing the end into the promise's spare label, with no sync, would need no new file, but would put the vote at risk thousands of times a second.

## What is left

Only damage that leaves sectors as if unwritten, which is the limit [K904](K904-last-batch-stays-gone.md). Let W be the last thing that a voter writes before it confirms a batch. A power cut during W may leave any of its blocks as they were, and the voter must start from that.
A power cut just after the confirmation, and damage that puts those same blocks back, leaves the same folder. An extra record is either part of W, or may be lost in the cut. More parity or more syncs only raise the number of blocks that the damage must hit.
