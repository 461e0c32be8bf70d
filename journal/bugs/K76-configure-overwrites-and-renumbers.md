# K76: `configure` overwrote an operator's certificate, and renumbered hosts when the port changed

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

A certificate that the site's own authority had signed for the node's present subject was replaced, with its key. A list that dropped a host and
changed the port moved every host up by one.

## Cause

`configure` knew its own certificates by their subject, and a host by its address and port together.

## Fix

It renews only a certificate with its subject that `ca.key` or an earlier authority of its own signed, and names each one that it keeps. A node whose
address has left the list is looked for by its host. Settings that are refused no longer replace the old ones.

## Test

`test_it_is_kept_even_with_the_subject_of_the_one_that_it_replaced` and `test_a_new_port_renumbers_no_host_and_its_cores_are_not_this_machine_s`.

## Cost

None.

## Tries and wrong guesses

None.
