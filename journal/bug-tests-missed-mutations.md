# Six safety mechanisms could be removed without a failing test

## Found

By a full run of `scripts/check-mutations`.

## Symptom

Five mutations were not detected, and one no longer compiled.

## Cause

Later fixes masked two mechanisms in their tests: the certificate floor masks the list of withdrawn certificates, and the rule for independent witnesses masks that for a majority.
Without latency, the concurrent requests for maintenance did not overlap. Two tests of reads in two sites checked only that no data was deleted, which later checks also prevent.

## Fix

Two new tests isolate the masked mechanisms, the third test has 20 ms between sites, and the fourth mutation compiles. The reads in two sites are checked directly.

## Test

`TestNewCertificateWithdrawsTheReplacedOneByItsID`, `TestMinorityOfWitnessesProvesNoStore`, `TestOnlyOneOfConcurrentSiteMaintenancesIsApproved`,
`TestReferencesAreFoundAlthoughTheLeaderLacksThem` and `TestControlLeaderWithoutExtentRowsDeletesNoFile` each fail with their mutation.

## Cost

None.
