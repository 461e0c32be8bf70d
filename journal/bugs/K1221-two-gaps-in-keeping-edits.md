# K1221: `configure` put back a deleted setting, and took a wildcard for a host

Status: fixed.

## Found by

A tester, which was a model, by trying to break other fixes.

## How it showed

An operator deleted `table_group` from a node's settings, and the next run granted it again in silence. With `clients.listen = "0.0.0.0:7400"` in `node-0.toml`, the other site was told to reach that address.

## Cause

The fix of K1162 compared only the settings that were still in the file. And `clients.listen` is the record of which host has which number.

## Fix

A setting that would come back counts as an undone edit. A node's own file cannot set `clients.listen`.

## Test

`test_a_deleted_setting_is_not_put_back` and `test_only_the_list_gives_a_host_its_address`.

## Cost

None.

## Tries and wrong guesses

Taking `clients.advertise` for the record was weighed. It may be a name or a translated address, which no list of hosts has.
