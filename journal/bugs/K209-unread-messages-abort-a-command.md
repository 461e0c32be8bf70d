# K209: A command aborted if nobody read its standard error

Status: fixed.

## Found by

A lead of the outside check of 0.6.0, on the operator's tools, which was staged later.

## How it showed

With standard error on a closed pipe, `import` ended by `SIGABRT` at its first warning, with nothing imported. Any command that failed ended so too, in place of exiting with 1.

## Cause

`fmt::print` throws when it cannot write. The handler in `run_command` then printed again, and threw from inside itself.

## Fix

Every message goes through `say` in `src/base/say.hpp`, which does not throw. A failure to write standard output, which holds results, is still an error.

## Test

`test_a_command_does_its_work_though_nobody_reads_its_messages` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
