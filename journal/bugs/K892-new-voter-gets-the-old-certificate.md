# K892: a replacement voter got the old host's certificate

Status: fixed.

## Found by

A tester of 0.7.0, which was a model.

## How it showed

With the site's own authority, `configure` gave a new host the certificate of the one that it replaced. `serve --check` and `status` found nothing. Once that voter led, no client could write.

## Cause

`configure` kept any certificate that it had not made, and a node checked only the dates.

## Fix

`configure` refuses such a certificate when the node's address has changed. `serve --check` and a reload refuse one that is for other addresses. A node that starts with one reports the trouble, and has a [handicap](K890-unusable-primary-stays.md).

## Test

`test_configure_gives_no_new_host_the_certificate_of_the_one_that_it_replaces` and `test_a_voter_with_another_hosts_certificate_is_named_and_does_not_keep_the_role`.

## Cost

None.

## Tries and wrong guesses

A certificate with only host names works for clients that list every node by name, and a node does not know those names. So the check only warns of one.
