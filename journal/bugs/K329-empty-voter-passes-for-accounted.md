# K329: `recover` takes an empty voter, or no answer, for an account

Status: fixed.

## Found by

A second reading and staging of the fix of [K17](K17-recover-on-the-wrong-survivor.md), before its release.

## How it showed

Voter 3 held 100 acknowledged writes that voter 4 lacked. It was started with its disk not mounted, so it ran empty. `recover` on voter 4 heard it, and dropped those writes, though all that `--lost` said was true.
`recover` also went on when no `--server` answered, so a mistyped address could hide a replica that had joined after the survivor stopped.

## Cause

Any report counted as a node's account. Only a `--survivor` folder with no files at all was doubted.

## Fix

A voter that holds nothing, whether it is heard or read, still needs its real folder or `--lost`. If `--server` is given, one must answer.

## Test

`test_a_voter_that_started_without_its_disk_is_not_accounted_for` and `test_recover_does_not_go_on_if_no_server_answers` failed before.

## Cost

A lost voter that was started again empty must be listed in `--lost` too.

## Tries and wrong guesses

An empty replica is not doubted, since it has no disk that could hold more.
