# Undelete reported a gap on a healthy cluster

## Found

By a model that tested the operator's tools on real processes.

## Symptom

Without any fault, `undelete` sometimes exited with 2, and named an undecodable stripe at block 0 of a log extent. No deletion was missing.

## Cause

The listing of the drives is not atomic. It found only a few files of an extent that a store opened meanwhile. When the extent was read, it had a second stripe, so the first counted as acknowledged and lost. A recovery of some ranges reads the log in the same way, while the others write it.

## Fix

After such a stripe, both commands list the drives again, and read each affected extent once more if it has further files. The second stripe proves that the first was durable before that listing. A stripe that is still undecodable is reported.

## Test

`TestUndeleteReadsLogFilesThatTheListingMissed`. `TestUndeleteReportsAnUndecodableLog` covers real damage.

## Cost

One more listing if an acknowledged stripe is undecodable.
