# K1041: a seed that was rolled past a rise of the capacity overflowed the warm site

Status: fixed.

## Found by

A tester, which was a model.

## How it showed

A site that had never been paired raised its capacity after a backup. The warm site was seeded from that backup and an archive, with the old `memory`. It did not wait, and all five of its voters found their tables unsound.

## Cause

An archive has no record that uses no number, and a site logs no site record for a rise before its first pairing. So the copy began after the only record of the rise.

## Fix

Until its log names a partner, a warm primary asks for the live site's capacity before it fetches records, and waits until it has as much.

## Test

`test_a_seed_that_was_rolled_past_a_rise_waits_for_the_capacity`. The simulator and the model have no archives.

## Cost

Such a copy makes one more connection whenever it starts to fetch.

## Tries and wrong guesses

Putting the capacity in the live site's questions was rejected on paper. Records may arrive before the first question, and a live site with no `site.partner` asks none.

The first version searched for the live primary, with 1 s to do so. Over a round trip of 100 ms the copy then never began. It now asks the voters in turn, and takes the word of any that is current.
