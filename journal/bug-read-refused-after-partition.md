# A gateway that had just become ready refused reads

## Symptom

On a busy machine, `TestSiteThatIsCutOffLeavesRotation` failed once: seven GETs got `drives_unavailable` from the first gateway that returned to the rotation after a partition.
Their PUTs through the same gateway had succeeded.

## Cause

The transport refuses requests to a peer until its next redial, which follows a backoff of up to 1 s or a silent dial of up to 3 s. Readiness needs five nodes, and a read may need any k of its group.
A PUT waits for drives, and an index request for a leader. A read asked each slot twice, within milliseconds, and gave up.

## Options

| Option | Verdict |
| --- | --- |
| Readiness waits for every node that is up | One failed link would take a gateway out of the rotation, and clients without a load balancer would gain nothing. Rejected. |
| Client reads ignore the backoff | Every read would dial every dead node of an outage. Rejected. |
| Repeat the read on a timer | The last resort of a read takes the whole stripe, up to 55 MiB, from every slot. Rejected. |
| Wait until the reachable slots suffice, and repeat only when one is added | Chosen. |

The wait lasts at most 8 s. It applies only to clients' reads, and only if drives that are online in the map could complete the read: one that needs offline drives still fails at once.
`TestReadWaitsForTheEndOfAPartition` reproduces the refusal in virtual time.
