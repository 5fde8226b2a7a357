# An accepted loss of data reissued IDs

## Found

By a model that tested the metadata recovery.

## Symptom

After control was restored from copies and attested with `--accept-data-loss`, a new bucket got the ID of a lost one, and served another owner's objects. A later recovery preferred the log of the abandoned history, and lost the objects that were written since.

## Cause

The attestation resumed the old group. Its counters repeated, and the two histories shared their log positions.

## Fix

The command is now a metadata recovery. It stops the named replicas durably, and starts a new incarnation from the rows of one of them, without the change log.
Both commands return only when the new groups have checkpoints, because another recovery would begin from the abandoned history until then.
A restoring store also replaces a removed replica, which would wait forever for a proof from the lost group.

The first version copied only the applied rows. A run on real processes then lost a bucket that had been created just before the copies, because applied rows are not synced.
The replicas with the most up-to-date Raft log now apply the rest of it first.

Advancing the counters inside the old group was rejected: the two histories would still share log positions. Applying the change log to the copies was rejected too:
copies that were restored together can have served, so the log can hold two histories at one position.

## Test

`TestAcceptedLossOfControlWritesReissuesNoBucketID`, `TestRecoveryIgnoresTheLogOfAnAbandonedHistory` and the others in `test/correctness/recovery/accepted_loss_test.go`; `TestRecoveryOfARangeThatHasJustMoved`.

## Cost

The command needs cluster version 5, six running voters and the data drives of two sites. It copies every row, and suspends deletions until `recover --release`.
