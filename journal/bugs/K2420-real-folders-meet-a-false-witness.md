# K2420: the steps for a rolled-back site left it with no primary

Status: fixed.

## Found by

A model that tested the fix of K2132. No release has those steps.

## How it showed

A live site was rolled back with its plain replica, and stayed closed. The operator put the real folders back, as the manual said. The replica then refused reads for good, or objected to every election, and `status` said that the voters lacked records.

## Cause

A closed site elects a primary, which is how it hears its partner. The replica became a witness to that history.

## Fix

The steps now also move aside the witness and the table of each replica that followed the old copies. The manual is corrected and not the code, since the code's rule is the safe one: a witness cannot tell which of two histories is the real one.

## Test

`test_a_site_that_was_rolled_back_with_its_replica_serves_again_from_its_real_folders` follows the new steps. The tester's script shows the failure without them, and passes with them.

## Cost

Those replicas load a snapshot.
