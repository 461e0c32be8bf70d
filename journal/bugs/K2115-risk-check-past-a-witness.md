# K2115: The example `risk_check` approved while its node refused as a witness

Status: fixed.

## Found by

A model that staged earlier readers' suspicions on 0.9.0, and wrote none of the code.

## How it showed

The voters started from old folders, and the replica refused reads for the writes that they lacked. `risk_check` on that replica approved 20 of 20 trades under an acknowledged limit of 0.

## Cause

It repeated any refused read through a plain client, which knows nothing of the local node's history. The tutorial's gateway did the same.

## Fix

Both read only through a `FallbackReader`, and take its refusal as final. The guide says not to repeat a read through a client.

## Test

`test_they_approve_nothing_beside_a_witness` in `test_examples_faults.py` fails without the fix. That file also runs both beside a node that is cut off or killed.

## Cost

For a gross limit, the local node now needs the pattern itself, since a reader does not fall back for `no_pattern`. The test of that was changed to match.
