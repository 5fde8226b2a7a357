# Health reports an outage for leaders behind a failed link

## Found

By a model that tested the fix of `audit` for the same fault. Release 0.3.0 has it too.

## Symptom

With the link between two sites down, health was critical with `INDEX_UNAVAILABLE`, and listed running nodes under `VOTER_DOWN`. Every request succeeded in all three sites.

## Cause

The node that serves the command asks each index store directly, whereas gateways relay their requests through the third site.

## Fix

Open, and not attempted: the survey would need a relay too. A node of the third site reaches every store, so `--endpoint` can select one. The error is on the safe side: the guards refuse.

## Test

`TestHealthReportsNoOutageWithTheLeaderBehindAFailedLink` is expected to fail.

## Cost

None.
