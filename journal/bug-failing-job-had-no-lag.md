# A job that failed from its start had no lag

## Found
By a model that tested the connectors.

## Symptom
`admin jobs` and the metrics showed no lag for a webhook that had never accepted a batch, so the job never became overdue.

## Cause
The lag was the age of the time up to which a job was complete, and a job sets that after its first success.

## Fix
Without such a time, the lag of any kind of job is the age of its oldest error, which its record keeps across failovers. The job still reports no complete time, so a replication shows no recovery point that it lacks.

## Test
`TestDeliveryThatFailsFromItsStartHasALag`.

## Cost
None.
