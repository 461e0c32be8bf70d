# K2320: A login of one key can take other writers' room

Status: open.

## Found by

It is what the fix of [K2184](K2184-login-of-one-key-fills-the-table.md) leaves of that find, which a model made.

## How it shows

A login that may write one key claims names of the form that `tidecast write` takes, until the table is full. Other writers then get `FULL` for new keys. An admin's kill switch does not.

## Cause

`Scope::check_name` allows such a name with any tag, and names never expire.

## What was considered

None was built. A fixed set of tags would refuse 0.9.0's tool, and let two runs fence each other. A default `keep_free` for those names would refuse a limited login's overwrites at 80%. Client threads cannot read which names still exist, so a count for each user belongs in the sequencer, which sees each claim and each forget.

## Test

`test_a_login_of_one_key_leaves_room_for_other_writers`, which is expected to fail.
