# K2378: A replaced primary answered `WAITREMOTE 0` for a write that it never saw

Status: fixed.

A second tester, which is also a model, found [K2361](K2361-replaced-primary-confirms-a-lost-write.md) with a kill switch and a pool. That entry has the cause, the fix and the test.
