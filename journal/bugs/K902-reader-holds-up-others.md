# K902: a limited reader blocked `--can-stop`, and other users' mirrors

Status: fixed.

## Found by

A model that tried the leads of 0.7.0's testers.

## How it showed

A login for one account sent `STOPLOCK`s, and `--can-stop` said no. Its eight slow exports on each node kept another member's mirror from starting.

## Cause

Any reader could take the lock, and one user could take all of a node's exports.

## Fix

`STOPLOCK` needs the admin role, or the grant `read=host-status:`, which `configure` has always given to the hosts' own user. The last two of the eight exports go only to users who have none running.

Connections and their memory are still shared by all users, which is [K32](K32-client-memory-deadlocks.md).

## Test

`Security.EachRoleGetsOnlyItsCommands` and `Security.StalledExportsLeaveOtherUsersTheirsAndAnOperatorItsCommands`.

## Cost

`status --can-stop` for a voter needs one of those logins. One user's mirrors start six at a time on a node, and not eight.

## Tries and wrong guesses

The first fix allowed only admins. That broke the guide's steps to stop a node, as their test showed.

Letting an admin ignore readers' locks was dropped on paper. An admin and a reader could then each be allowed to stop a voter.
