# Seven safety mechanisms could be removed without a failing test

## Found

By a full run of `scripts/check-mutations`.

## Symptom

Six mutations were not detected, and one no longer compiled.

## Cause

Later fixes masked three mechanisms in their tests: the certificate floor masks the list of withdrawn certificates, the rule for independent witnesses masks that for a majority, and the comparison of leaderships masks a recorded fork.
Without latency, the concurrent requests for maintenance did not overlap. Two tests of reads in two sites checked only that no data was deleted, which later checks also prevent.

## Fix

Three new tests isolate the masked mechanisms, the concurrent test has 20 ms between sites, and the broken mutation compiles. The reads in two sites are checked directly.

## Test

`TestNewCertificateWithdrawsTheReplacedOneByItsID`, `TestMinorityOfWitnessesProvesNoStore`, `TestOnlyOneOfConcurrentSiteMaintenancesIsApproved`,
`TestBatchFromBeforeARecordedForkIsNotReplayed`, `TestReferencesAreFoundAlthoughTheLeaderLacksThem` and `TestControlLeaderWithoutExtentRowsDeletesNoFile` each fail with their mutation.

## Cost

None.
