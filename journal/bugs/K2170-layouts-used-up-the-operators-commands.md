# K2170: After eight layouts, a node refused backups, handovers, retirements and site orders

Status: fixed.

## Found by

Two testers of 0.9.0, both models: one of the operator's tools, and one of layouts.

## How it showed

After eight declarations, even by a login that may write only its own keys, the primary answered `SNAPSHOT`, `HANDOVER`, `CAPACITY`, `UPGRADE`, `RETIRE`, `SITE` and `ONCENAMES` with `ERR busy`, until it restarted. Nothing was running.

## Cause

A client thread has 16 places for those commands. They were a counter, with a flag in the session that said whether to count down. The scan of a `LAYOUT` had its own copy of the code that starts a command, which counted up and did not set the flag. Each declaration scans twice.

## Fix

The places are a `Ration`, like the node's other limits. The job holds its share, so that goes back however the job ends, and the counter and its flag are gone. A scan takes none of these places, since scans have a ration of their own.

## Test

`test_declarations_leave_the_operators_commands_their_places` in `test_layouts.py` fails without the fix. No earlier test declared eight layouts and then gave an order.

## Cost

None.
