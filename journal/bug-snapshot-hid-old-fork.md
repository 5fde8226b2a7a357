# A snapshot hid a fork that was over 64 terms old

## Found
By a model that reviewed the documented limits.

## Symptom
After a restore without a witness, the intact site stayed away for more than 64 elections. On its return it installed a snapshot, or obeyed its removal, and discarded the last copy of acknowledged writes. No replica was contradicted.

## Cause
The term history kept its last 64 terms, and a history that began after the recipient's log had no conflict with it.

## Fix
Earlier positions move from memory to one row of the store. A snapshot carries all of them, and so does the answer to a removed replica that is far behind.
The history is limited to 49,152 positions. A replica whose log ends before a history of that length is contradicted, because nothing can be compared.

| Rejected | Why |
| --- | --- |
| The whole history in memory | About 260 bytes per term, or 2.6 GB for 10,000 ranges with 1,000 terms each |
| Keep only the terms that an absent member needs | A spare replaces that member, and its removal must be checked too. |
| Refuse a short history only if witnesses report a rollback | The restored voters can have been replaced, and the snapshot can precede their reports. |

Reading the code also showed two ways in which a snapshot could leave an index beyond the end of the log, at which `extendTermHistory` panics. Neither was reproduced in a cluster.
A snapshot with another digest inside a term replaced a longer log; it now contradicts the replica. A log could become protected during an install; the protection now ends with the new log.

## Test
`TestSnapshotRevealsAForkThatIsOver64TermsOld`, `TestRemovalRevealsAForkThatIsOver64TermsOld`, `TestReplicaThatMissedOver64TermsCatchesUp`,
`TestFullTermHistoryThatBeginsAfterTheLogConflicts` and `TestPositionWithAnotherDigestInsideATermConflicts`.

## Cost
About 60 bytes per term and replica on the drive and in each snapshot, up to about 1 MiB. The row is rewritten once in 16 terms. Terms that release 0.3.0 has discarded cannot be compared.
