# A new verification dropped the failed keys of the former one

## Found

The journal listed it as open.

## Cause

Followers took over the failed keys only of a scan that they had requested. Those of an operator's verification were in no list once the next one began.

## Fix

A scan's task starts with the list of the same task of the last scan that stored one, and verifies those keys first. [An earlier entry](bug-replication-order-and-failures.md) rejected that, because scans replace each other before they store anything. The task now skips such scans, and stores each new failure at once.

## Test

The second half of `TestVerificationFailsWhileNoCopyCanBeRead`. Before the fix that test already failed in its first half.

## Cost

One read of a record for each skipped scan.
