# K205: `configure` made a new secret in place of a missing one

Status: fixed.

## Found by

An outside check of the operator's tools, as a lead.

## How it showed

With `cluster.key`, `passwords` or `ca.pem` missing from an existing site, `configure` made a new one and exited with 0. The next host that was deployed could then hear no other, or refused every client. For a missing `ca.pem` it also wrote over the surviving `ca.key`.

## Cause

It made whatever was missing, as on a first run.

## Fix

A site that has nodes must have its cluster key and passwords, and an authority must have both of its files or neither. Otherwise the command changes nothing, and names the file.

## Test

`test_a_lost_secret_is_not_made_anew`. Its four cases fail without the fix.

## Cost

None.

## Tries and wrong guesses

The first fix knew a used folder by `node-0/node.toml` alone, which an operator deletes to renumber that host. Any node's settings count now, and the test deletes that folder.
