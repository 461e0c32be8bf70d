# Earlier formats in one folder

## The problem

At `1c949147`, 54 source files outside tests named an earlier format or release, or code for one. Whoever changed a snapshot, a batch or a promise had to know six formats, and operators had to know one setting, `storage.older_writes_by`.

## Options

| Option | Outcome |
|---|---|
| A layer below the log, which works on bytes | Not built. It could not give a `BatchHeader`, a `PromiseFile` or a `CheckpointLabel`, so those would have had to move down or be written twice. |
| A layer above the disk, which converts a folder before it is opened | Not built. Archives and backups are only read, and may be on read-only media. |
| One folder, each of whose files is built into the layer that opens such data | Chosen. Only four layers can include it, and lint refuses a comparison of versions elsewhere. |

## The result

Outside `src/legacy`, 32 files remain. Ten only call into it or name it. Ten hold the narrow receipts and the claims of 0.7.0, and one the spans. The other eleven are mostly messages and comments about what an earlier release stored in the table.

The C++ outside tests lost only 12 lines: 334 went and 322 came, most of them moved. The plan had hoped for 100. Deleted were the setting, a key that 0.5.1's nodes needed in each check of a remote read, the withdrawal of a table's file from readers that mapped it, and one check of a node's release.

## What could not move

Narrow receipts are replicated state. An old log must replay to the hashes that its checkpoints recorded, and two voters may start from different checkpoints. So converting them as each node opens its folder would need a conversion that commutes with every old record, and it would change the table's size.
They can go once a primary has logged their conversion, and no supported release can hold one.
