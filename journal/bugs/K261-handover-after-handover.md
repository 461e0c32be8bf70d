# K261: a handover right after another was refused

Status: fixed.

## Found by

The outside check of 0.6.0, as a lead.

## How it showed

About one in ten `HANDOVER n` calls that followed another at once got "node n is not a joined standby", though all nodes were up.

## Cause

`HANDOVER` replies once the successor is heard as primary. That one can name no successor of its own until its epoch is open, a sync later, and it refused at once.

## Fix

The command waits up to ten election timeouts for a standby that can take over. Writes go on meanwhile.

## Test

`test_a_handover_may_follow_another_at_once` was seen to fail without the fix.

## Cost

A handover to a voter that is down is refused after that wait.

## Tries and wrong guesses

None.
