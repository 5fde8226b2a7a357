# An accepted loss also lost the objects that were repacked since the copies

## Found

By a model that tested the runbooks on real processes.

## Symptom

After `attest --accept-data-loss` from copies older than the quarantine, unchanged objects got 500. The command and the audit reported nothing, and the release let the collector delete their bytes.

## Cause

The relocations were lost with the clients' writes, so the rows referred to deleted inputs, and nothing to the outputs.

## Fix

If the [audit of a recovery](bug-old-recovery-point-refers-to-deleted-extents.md) finds dangling entries, it scans the later extents and repeats the relocations. A copy is
recognized by its key, length and random checksum seed. The release is refused until then.

A review of the first attempt found two holes. It missed merged records, which most objects of 4 to 16 MiB have: their seed is now the sum of their sources' seeds, and identifies
a run of locators. An ambiguous match is skipped. It also took an extent for intact if one stale file remained while a site was down: copies are now searched for such
undecided extents too, and a warning remains if keys still refer to them.

A record that 0.3.0 has merged has a random seed, and matching by length alone could return wrong bytes under valid checksums. The recovery therefore reads up to 24 orders
of the records with the right lengths, beginning with that of their extents, and takes one that matches the ETag. That covers all orders of the four merged records of 16 MiB, and parts that were stored in sequence.

An order ends at the first part whose stored checksum differs, which places parts that were stored in another order. Only the ETag accepts an order. The search ends after about a million steps, and reads at most 4 GiB plus four times the object for checksums.

The search fails beyond those limits, and without checksums. A completed object keeps neither the IDs nor the ETags of its parts, so n parts of equal size have n! orders, and only the
digest of a whole order can be checked. With eight reversed parts of 5 MiB, 40 of 40 locators stay dangling without checksums, and none with them. Those keys are listed.

The order is lost, so 0.5.0 avoids the case instead. Only rows from before a merge by 0.3.0 need the search, and such a replica has no change digest, which starts at the first checkpoint of
cluster version 5. `--accept-data-loss` refuses those copies if such a checkpoint has their keys; `recover` then has the right rows. Refusing all copies older than the quarantine was rejected:
their repair works for every later release, and they are the only way back from a wrong change that was committed. The search stays for clusters without a later checkpoint.

If a record has several copies, they are read first. The repacker abandons an output that it cannot read back, and the recovery could choose that one.

## Test

`TestAcceptedLossKeepsObjectsThatWereCompactedSinceTheCopies`, `TestStaleFileDoesNotHideADeletedExtent` and `TestCopiesMatchOnlyUnambiguousRuns`. `TestCopiesMatchARecordThatRelease030Merged`, `TestMergedRecordWithOtherBytesMovesNoLocator` and `TestRelocationAvoidsAnUnreadableOutput`.
`TestPartChecksumsOrderConcurrentPartsThatRelease030Merged`, `TestMatchingPartChecksumsMoveNoLocatorWithoutTheETag`.
`TestConcurrentPartsThatRelease030MergedMoveNoLocator` and `TestCopiesFromBeforeVersion5AreRefusedBesideALaterCheckpoint`.

## Cost

Only with dangling entries: the record tables of all later extents are read, and the index is audited twice. A version that its seeds do not place is read up to 24 times, or once if it exceeds 256 MiB.
