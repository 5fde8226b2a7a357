# An overload did not end for a client with bursts

## Found

By a model that tested bulk deletions on real processes.

## Symptom

After a few seconds of slow commits, a gateway refused about 95% of one client's DeleteObjects keys on an idle range, often for over 40 s.

## Cause

The admitted rate follows the throughput. A client with bursts cannot use the share that another one leaves, so the throughput stayed below the rate, and both decayed.
The rate could grow quickly only after the throughput had grown.

## Fix

After 5 s without a queue, the rate grows whatever the throughput.

## Test

`TestOverloadEndsForAClientWithBursts`

## Cost

None was measured; the tests of goodput and delay in an overload are unchanged.
