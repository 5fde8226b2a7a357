# The expiry of inventories deleted files that a lifecycle rule kept

## Found
By a model that tested the clients and connectors, with simulated time on real processes.

## Symptom
Files were deleted permanently after 14 days, although a rule with a tag filter expired them after 365, and HEAD showed that date. So were the noncurrent files of a rule with `NoncurrentDays`.

## Cause
The job evaluated the rules on a listing without tags, only for current versions, and on a cached map.

## Fix
Before each deletion, the job reads the version and the present rules, and asks `Rules.ExpiresVersion`. A marker stays while it has older versions.

## Test
`TestInventoryFilesThatARuleExpiresOutlastTheRetention`.

## Cost
Each file beyond 14 days takes a read of its row and of control's map in each hourly pass.
