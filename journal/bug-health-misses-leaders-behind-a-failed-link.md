# Health reports an outage for leaders behind a failed link

## Found

By a model that tested the fix of `audit` for the same fault. Release 0.3.0 has it too.

## Symptom

With the link between two sites down, health was critical with `INDEX_UNAVAILABLE`, and listed running nodes under `VOTER_DOWN`. Every request succeeded in all three sites.

## Cause

The node that serves the command asks each index store directly, whereas gateways relay their requests through the third site.

## Fix

If a store's report fails or takes 500 ms, the node also asks an index node in the third site to fetch it, and takes the first response. The range list does the same,
because only a leader reports a range's size and splits. Health then has both ends of the link, so it shows `LINK_DOWN` in every site. `admin damaged` no longer needs its second check, a read of every range.

The plan was to reuse the relay of the index client. That chooses among the replicas of one key, and waits until the leader has been unreachable for a second. A survey has no key, and can be the node's
first contact with a store, so the transport does not know yet that the link is down. Relaying only after the direct call's timeout would have added 2 s to each round.

## Test

`TestHealthReportsNoOutageWithTheLeaderBehindAFailedLink`, `TestEverySiteReportsAFailedLinkBetweenTwoSitesAlike`, `TestRangeBehindAFailedLinkHasItsLeadersStatus`

## Cost

One more call for each store that is slow or dead. The relay needs cluster version 6.
