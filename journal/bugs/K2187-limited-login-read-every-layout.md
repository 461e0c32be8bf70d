# K2187: A limited login read every tenant's patterns and names of fields

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A login with `read=branch:*` got another tenant's layouts from `LAYOUTS` and from `READ tidecast:layouts`. A pattern may be one key, so that told of keys too. No value leaked.

## Cause

The libraries need the layouts' entry to name fields, so every login could read it: by a read, a feed, an export or a guard.

## Fix

A login with `read=` gets an entry of only the layouts that its keys can have, with a version of its own. So the libraries of 0.9.0 take it as they take the stored one. Reads, feeds and exports all put it in place of the stored entry, and so agree on its version. A guard on that key gets `NOPERM`, and so does a `LAYOUT` whose refusal would tell of a hidden layout.
Such a login can still see when some layout changes, and the numbers at which its own were declared.

## Test

`test_a_limited_reader_is_shown_only_the_layouts_of_its_keys` and `test_no_guard_or_refusal_tells_of_a_hidden_layout` in `test_audit.py` fail without the fix. `test_only_a_user_who_may_change_all_its_keys_may_declare_a_layout` expected the reader to see every layout, and now asks a user with no `read=`.

## Cost

For such a login, each read of fields looks up its entry in the thread's copy, and each reply of a feed is searched for the key. Neither was timed. A reader that falls back from a local table loads the layouts again at each change of source, since the table has them all.
