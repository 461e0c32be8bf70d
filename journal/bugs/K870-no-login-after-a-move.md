# K870: with sites set up by the guide, no client could log in after a move

Status: fixed.

## Found by

A tester of 0.7.0, which was a model.

## How it showed

After a switch, a writer that named both sites got `Unavailable`, and with both authorities `WRONGPASS`. Nothing had warned.

## Cause

`configure --partner` drew new passwords and a new authority for the second site. The runbook's test logged in at each site with that site's own files.

## Fix

A new site takes its partner's authority, and links to its users. Sites that were configured apart get each other's authorities, and a warning with the steps to join their users. Each voter's questions carry a fingerprint of its users, so `status` warns while any voter of the other site has others.

## Test

`test_a_running_client_follows_a_move_and_status_warns_of_one_that_could_not` runs the guide's commands. Its client has only what it was given before the second site existed.

## Cost

One authority and one set of passwords now guard both sites, and their two folders must stay together.

## Tries and wrong guesses

Copying the users would let the next added user or revocation miss one site. Merging two existing files by itself could bring back a revoked password, so that is left to the operator.
