# The return of a site filled the other two

## Found

By a model that tested the storage tier on real processes.

## Symptom

Two sites filled to 72% during an outage of the third. After its return, re-encoding filled them, and PUTs were refused until `quarantine_period` had passed.

## Cause

An input keeps its space for the quarantine, so re-encoding at first only adds bytes. Nothing limited that but full drives.

## Fix

Control defers re-encoding while a site has less than 15% of its capacity left for clients, and holds more than that remainder in two-site extents that are quarantined or being rewritten.
Each quarantine then frees more than the next round takes. An extent with wrong parity, or with garbage that is due for erasure, is not deferred.

| Option | Result |
| --- | --- |
| The headroom of packing, 7% | Rejected by calculation. It leaves clients 2% beside their reserve of 5%. |
| A larger fixed headroom | Rejected on paper. A site above it would never be re-encoded, although that is what frees its space. |

## Test

`TestReencodingLeavesSpaceForClients`

## Cost

In a site that is over 80% full, re-encoding takes several quarantine periods, and `progress` does not say why it pauses. The objects satisfy the durability rule meanwhile, with a smaller margin.
