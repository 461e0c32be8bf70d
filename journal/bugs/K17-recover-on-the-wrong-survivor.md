# K17: `recover` on the wrong survivor lost writes that another folder had

Status: fixed.

## Found by

The project's own documents.

## How it showed

Two voters survived, and one had been stopped for a while. `recover` on that one kept 1 write, where the other held 101.

## Cause

The command saw one folder. The other survivor was on another host, with its node stopped.

## Fix

`recover` [accounts for every other node](../accounting-for-survivors.md), as running, as a folder, or as declared lost. It refuses if one is left over or holds more. A needless loss now takes a false `--lost`, of a node that is not heard.

## Test

`test_recover_refuses_a_survivor_that_is_behind_another` was an expected failure until the fix. `RollCall.GoesByEpochFirstAndTakesNoSilentOrForeignNodeAtItsWord` checks the comparison.

## Cost

The old command line is refused, with a list of what it lacks. The survivor's log is read once more.

## Tries and wrong guesses

Release 0.6.0 called a fix impossible. Take two histories in which voter 4 stops after write 1. In the first, the others take 100 more writes, and voter 3 survives, stopped, on a host that cannot be reached. In the second, all four others are destroyed.
Voter 4's folder has the same bytes in both, its host hears the same silence, and the operator gives the same command. In the second, `recover` must succeed, so it succeeds in the first.

That holds only while the command stays the same. A required option was considered then, and left because it would break the documented command and still rest on the operator's word. But forgetting a voter is far easier than declaring it lost.
