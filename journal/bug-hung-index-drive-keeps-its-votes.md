# A hung index drive was never replaced

## Found
By a model that tested the index on real processes, with `fsfreeze`.

## Symptom
The groups still had eight voters after 175 s, beside an idle spare. Health said that the voter would catch up unaided.

## Cause
A store with a stalled sync only became silent to its peers. Control replaces a voter if its node is silent or reports a failed store, and this node did neither.

## Fix
A store fails after 2 minutes without a completed sync, as a data drive does. A separate goroutine checks that, because the drive can also block the event loop.

## Test
`TestStoreFailsAfterTwoMinutesWithoutASync`.

## Cost
A stall of over 2 minutes, also one from a backlog of compactions, now restarts the store. Its replicas are then unconfirmed, as after any restart.
