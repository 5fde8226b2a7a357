# A replica served the rows of an exchanged table

## Found
By a model that reviewed the documented limits.

## Symptom
A table of an index store was replaced by another valid table. The replica reported acknowledged keys as absent until the next consistency check.

## Cause
No checksum of Pebble depends on a table's name. Its start compares only the size with the MANIFEST, and a running store opened a larger table that was written over the same inode.

## Fix
The store keeps a row with a hash of the last 8 KiB of each table, which hold its properties and the end of its index. It compares that at a start, when Pebble opens the table, and for 64 tables a second,
which finds an open table that was overwritten in place. A mismatch moves the store aside. Only tables that the MANIFEST lists get a row, so no crash leaves one for a number that is used again.

| Cause of a wrong row under valid checksums | Found before it is served by |
| --- | --- |
| A missing, truncated, older or foreign WAL or MANIFEST | The [ledger](replica-verification.md) |
| An exchanged table | Its fingerprint, unless the table is less than a second old, or is open and is overwritten by one with blocks of the same sizes |
| Another store's directory | The store's identity |
| Memory that corrupts a row before its checksum is computed, a bug, or a program that commits to the database | Nothing |

The last row remains open. The replica's files and memory are then those of a run in which the log really had that effect, unless it keeps its whole log, so no local check can tell them apart.
A digest of the rows that is kept with each write would be computed from the same wrong bytes, and comparing it with the rows is a full scan. Only another replica knows better, and deletions of shards do ask one.

An attempt sent every get and listing through that two-site read. It ran in simulation, with 20 ms between sites for the reads, and was not kept:

| | Present | Attempt |
| --- | --- | --- |
| Wrong answers to nine gets of a row that the leader lacks | 9 | 0 |
| A PUT with `If-None-Match` of that key | Acknowledged | Acknowledged, and the next get returns the previous object |
| Median get of an idle key | 21 ms | 41 ms |
| Longest GET while a machine or a site fails, which a test limits to 500 ms | Within the limit | 1.5 to 1.6 s, in four of five cases |
| Other tests of the index that fail | 0 | 12, among them those of splits by read load |

A fix is therefore possible, but this one is none. A second replica must also confirm the result of every command, and followers must serve compared reads, so that reads do not wait for elections. That is a new read and commit protocol.

## Test
`TestStoreWithExchangedTableIsMovedAside`, and for the rest `TestReplicaWithAWrongRowDoesNotServeIt` and `TestLeaderWithAWrongRowAcknowledgesNoConditionalPut`, which pass with the later [cross-checks](cross-checks.md).

## Cost
One read of 8 KiB for each table at a start and each time that it is opened, up to 64 such reads a second, and one sync in a second in which the tables have changed. A start with many tables was not measured.
