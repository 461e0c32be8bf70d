# K2176: With `keep_free`, gateways got `FULL` and nothing warned

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code.

## How it showed

A gateway with the guide's `keep_free=10%` could create no order at 79.8% of the capacity. `status` and the alert warned only from 90%, and the error did not name the setting.

## Cause

The share is left to others' values, so the reserve for `ONCE` records comes on top of it. The warnings knew nothing of any user's limit.

## Fix

`INFO` gives `memory_limit`, which is where the most limited user is stopped. `status` and `TidecastTableNearlyFull` warn from 96% of it. The error names `keep_free`. The guide gives the true threshold, since the code's rule is the one that leaves others their share.

## Test

`test_status_warns_before_that_user_is_refused`, and a case of `test_alerts.py`.

## Cost

A cluster that keeps one user at its limit on purpose has a standing warning.
