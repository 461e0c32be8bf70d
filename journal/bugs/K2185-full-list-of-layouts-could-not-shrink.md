# K2185: A limited login could fill the list of layouts, which then could never shrink

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A login that may write only its own keys declared wide layouts until their entry had 256 KiB. An admin could then neither drop one nor add a field. The manual did not state that limit.

## Cause

A drop first makes its layout pending, which lengthens the entry.

## Fix

The limit counts every layout at its pending size, and the manual states it. A limited login cannot take a cluster past three quarters of the layouts or of their bytes.

## Test

`Declaration.AFullListCanShrink`, and `test_a_limited_user_leaves_room_for_the_layouts_of_others` in `test_audit.py`, which fails without the fix.

## Cost

The list holds up to 17 bytes less for each layout. Limited logins share their three quarters. A list that 0.9.0 filled to within 17 bytes of the limit still cannot shrink, since a drop has no shorter form that 0.9.0 can read.
