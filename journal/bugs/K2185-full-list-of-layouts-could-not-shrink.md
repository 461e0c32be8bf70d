# K2185: A limited login could fill the list of layouts, which then could never shrink

Status: open.

## Found by

A model that tested 0.9.0.

## How it showed

A login that may write only its own keys declared wide layouts until their entry had 256 KiB. An admin could then neither drop one nor add a field. The manual did not state that limit.

## Cause

A drop first makes its layout pending, which lengthens the entry.

## Fix

The limit counts every layout at its pending size, and the manual states it. A limited login cannot take a cluster past three quarters of the layouts or of their bytes.

That keeps every list from filling so. The bug stays open for a list that 0.9.0 has already filled to within 17 bytes of the limit, since a drop has no shorter form that 0.9.0 can read.
A shorter `since` for the pending layout was considered, and not built. It would no longer tell one drop's scan from the next, and a layout that is put back might not fit.

## Test

`Declaration.AFullListCanShrink`, and `test_a_limited_user_leaves_room_for_the_layouts_of_others` in `test_audit.py`, which fails without the fix. `Declaration.AListThatAnEarlierReleaseFilledCanShrink` is expected to fail.

## Cost

The list holds up to 17 bytes less for each layout. Limited logins share their three quarters.
