# K80: A flood of logins dropped lines from the audit log

Status: fixed.

## Found by

The outside check of 0.5.1, on wire commands and access.

## How it showed

While one user pipelined logins on 128 connections, the log kept 34 to 48 of another's 100 exports, and did not say that any were missing.

## Cause

The log is a queue that drops its oldest lines rather than block a thread, and clients could fill it faster than it was written.

## Fix

A login, `EXPORT` or `admin` command waits while the queue is half full. The same flood now leaves all of its 1,002,100 logins in the log. If the log has not moved for a second they go on, since a full pipe must not lock everyone out, and the count of dropped lines is logged once there is room. A command that waits is logged once, where `ONCENAMES` used to be logged at each retry.

That still lost lines once the log had stopped. These lines now have a queue of their own, so the node's other lines cannot push them out. When it is full, each deed is counted for its user and host, and the counts are logged once the log moves.

## Test

The two `AuditLog` tests in `src/server/resp/security_test.cpp`.

The last check of `AuditLog.OneThatHasStopped…`, that no login goes unrecorded, found 8,193 of 30,000 before the counts.

## Cost

Logins are no faster than the log. Other requests are not affected. A node has one more thread. A count does not give times, ports or a command's arguments.

## Tries and wrong guesses

Refusing what cannot be logged would let a stuck pipe stop mirrors, archivers and the other site. A file of its own would outlast a kill of the node, but needs rotation, and a disk that a plain replica does not have.
