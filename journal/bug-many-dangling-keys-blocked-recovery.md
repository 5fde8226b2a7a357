# Many dangling keys made every recovery fail

## Found

By a model that tested the audit within a recovery.

## Symptom

With 20 ms between sites, about 650 neighboring keys in deleted extents made `recover` time out each time, before it had moved any row to its copy.

## Cause

The audit confirmed each dangling locator with its own read, one after the other, under one timeout for the page.

## Fix

It reads once for each key and extent, 256 at a time.

## Test

`TestAuditListsAPageOfDanglingKeysBetweenDistantSites`

## Cost

None.
