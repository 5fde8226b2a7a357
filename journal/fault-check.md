# The fault check on separate machines

[durability.md](../docs/durability.md#separate-virtual-machines) has the method and the results. The check was designed and run independently of the server code.
It replaces one of 250 s on 12 servers at `bc626e7`, which had 367,628 operations and no violation.

## Evidence that each fault took effect

| Fault | Evidence |
| --- | --- |
| Power loss | A process on each server appended to a file without syncing. The file was shorter after all 224 restarts. |
| Kills, pauses, partitions | Requests to the affected gateways failed or waited. With one failed link no request failed, and the control leader handed off because it heard 5 voters instead of 8. |
| Rollbacks | "follower has lost acknowledged log entries" in the logs |
| Bit rot | 1,327 reports of a corrupt block by the end of phase 3, on exactly the eight damaged machines |
| Full disks | `NO_WRITABLE_GROUP`, and an index store that failed with ENOSPC |
| Replacement of absent drives | 73 slots were replaced. With repair limited to 20 KB/s, 1.1 GB was still missing when the site lost power, and the status showed a margin of −2. |

All client processes ran on one machine, so that the checker compared their timestamps exactly.

## A retry that a full leader refused

All disks of one site were filled. An index leader there failed with ENOSPC while a PUT was in flight, so the outcome of that attempt was unknown. The range then
answered "overloaded" to every retry for 10 s, and the client got 500. A leader that is low on space refuses PUTs, and a refusal cannot resolve an unknown
outcome. `20b1e50` had exempted such retries from the write limit, but not from this rule.

| Option | Verdict |
| --- | --- |
| Admit the retry | Chosen. Only requests in flight at a failure qualify, so they take little of the reserve of 256 MiB or more. |
| Propose a command that only looks up or cancels the attempt | It adds no object row, but needs a new command in the log format. Not built. |
| Move leaderships off a full store | It does not help when all stores are full. Not built. |

Phase 6 repeated the fault four times, and killed two nodes at the same moment in three of them to make unknown outcomes likely. No request got 500 during them.

## Four failed listings

In phase 1 all sites lost power and two restarted. The P4 interval began 4 s after the restart, and four LISTs of the delimiter client failed in its first 5 s: each
within 5 ms, without a status, and on a different gateway. That client sends five requests per second to 21 gateways, and the busy clients had no failure. A power loss closes no connection,
so the client's test for a closed socket passes, and the restarted machine resets the first request. The history does not record the error's text, so this is an inference.
The interval and the checker were left as they were.

## Overload

| Limit | Offered PUT/s | Acknowledged | Refused | Timed out | GETs that timed out |
| --- | --- | --- | --- | --- | --- |
| 160 Mbit/s to each other site | 500 | 4,483 | 8,002 | 0 | 0 of 2,572 |
| Two cores, shared with the machine's user-space network tunnel | 800 | 6,564 | 12,938 | 373 | 14 of 2,670 |

In the second case 38 of the timeouts were TCP connects, which the kernel completes without the gateway. My guess is therefore packet loss in the saturated tunnel:
a refused PUT's body still arrives. That was not confirmed, and it is not fixed. A requested scrub ran during both cases.

## Observed and not changed

- `DATA_UNREADABLE` counts only a group's current drives. It was raised while former drives served every read.
- `MARGIN_EXHAUSTED` appeared in one status sample at the end of a site's partition in phase 6. The cause was not traced. No read failed, and the next read-back passed.
- A site whose drives are all full stops PUTs everywhere, although the same site's outage would not: two-site codes are not used for lack of space.
- In a rehearsal on one machine, the control replica with the added row became the leader. A rolled-back replica, which needs a snapshot, then differed from the majority too. One comparison
  replaced both. Without the added row, three rollbacks with a comparison every 4 s showed no difference.
