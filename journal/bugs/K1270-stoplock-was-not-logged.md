# K1270: `STOPLOCK` was not logged

Status: fixed.

## Found by

A tester, which was a model, by checking each promise about access.

## How it showed

An admin's `STOPLOCK` held back every other `status --can-stop` for 30 s, and the node's log had no line for it.

## Cause

A session logs the commands whose role is `admin`. This one is listed with the role `read`, since a grant also allows it, and checks its caller itself.

## Fix

It logs itself, as `SITE` and `EXPORT` do.

## Test

`test_so_is_each_command_that_the_guide_reserves_for_an_admin` takes its commands from the guide, so that a new one is not forgotten.

## Cost

`status --can-stop` waits for a node whose log has fallen behind, as its login already did.

## Tries and wrong guesses

None.
