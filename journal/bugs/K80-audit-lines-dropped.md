# K80: A flood of logins dropped lines from the audit log

Status: open.

## Found by

The outside check of 0.5.1, on wire commands and access.

## How it showed

While one user pipelined logins on 128 connections, the log kept 34 to 48 of another's 100 exports, and did not say that any were missing.

## Cause

The log is a queue that drops its oldest lines rather than block a thread, and clients could fill it faster than it was written.

## Fix

A login, `EXPORT` or `admin` command waits while the queue is half full. The same flood now leaves all of its 1,002,100 logins in the log. If the log has not moved for a second they go on, since a full pipe must not lock everyone out, and the count of dropped lines is logged once there is room. A command that waits is logged once, where `ONCENAMES` used to be logged at each retry.

## Test

The two `AuditLog` tests in `src/server/resp/security_test.cpp`.

The last check of `AuditLog.OneThatHasStopped…`, that no login goes unrecorded, is expected to fail.

## Cost

Logins are no faster than the log. Other requests are not affected.

## Tries and wrong guesses

None.
