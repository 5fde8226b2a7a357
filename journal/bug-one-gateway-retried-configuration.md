# Only one gateway retried an incomplete bucket configuration

## Found

By a model that read the code. A test on an in-process cluster confirmed it.

## Symptom

While the assigned gateway reached control but not the index, the configuration of a failed request stayed incomplete, so no lifecycle rule of the bucket ran.

## Cause

The assignment changed only when control marked the gateway down.

## Fix

In each round, every other gateway also tries, with a probability of one in their number.

## Test

`TestOtherGatewayCompletesAConfigurationIfTheAssignedOneIsCutOff`.

## Cost

About one more idempotent attempt per round.
