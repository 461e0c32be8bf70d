# K102: `configure` refused the hosts' cores, and `changes --backup` failed after a rise of the capacity

Status: fixed.

## Found by

The outside checks of 0.5.1, on operations and on the data tools.

## How it showed

`core = 12` was refused on a laptop with eight. `changes --backup` ended with "write 96 does not fit the backup's table".

## Cause

The settings were checked against the machine that wrote them. The table of `changes` had the size of the backup's.

## Fix

`configure` allows any core, and `serve --check` judges it on the host. `changes` moves a full table to a larger one, and replays the record that did
not fit, as a snapshot's loader does.

## Test

`test_a_new_port_renumbers_no_host_and_its_cores_are_not_this_machine_s` and `test_whole_values_are_shown_after_the_capacity_has_risen`.

## Cost

`changes` holds both tables while it moves.

## Tries and wrong guesses

None.
