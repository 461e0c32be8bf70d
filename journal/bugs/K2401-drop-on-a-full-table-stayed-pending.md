# K2401: A drop on a full table got FULL, and left the layout pending

Status: fixed.

## Found by

A tester, who is a model, reading the fix of [K2117](K2117-late-drop-removed-the-next-layout.md). No release had the bug.

## How it showed

A drop on a full table replied `FULL`, which should mean that nothing was applied. But the layout was pending, so its keys refused writes even once there was room.

## Cause

The step that makes the layout pending fitted. The last step had to add the drop's mark, and did not.

## Fix

The step that makes it pending also creates the mark, if there is none, with a value that tells of no drop. The last step only replaces that with a value as long, so it grows nothing.

Letting the last step use the reserve was considered, and not built. Names can fill the reserve too, so the bug would only have been rarer.

## Test

`test_a_drop_on_a_full_table_is_made_whole_or_not_at_all`, in `test_layout_copies.py`, fails without the fix.

## Cost

A pattern's first drop needs room for one small key, and gets `FULL` with nothing changed if there is none. 0.9.0 needed less. A drop that has to put the layout back leaves the unused mark.
