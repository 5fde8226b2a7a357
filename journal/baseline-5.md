# Raising the baseline to cluster version 5

## Problem

Release 0.4.0 had 76 gates in 56 files, for the cluster versions 3 to 5. 47 of them named the release and not what they guard.
Only adjacent releases have to run together, so 0.5.0 needs none of them to run beside 0.4.0.

## Options

| Option | Result |
| --- | --- |
| Keep the gates, and add those of version 6 | Every redesign of this release would have had three behaviors to keep. Rejected. |
| Delete every gate | The state machine of control replays the Raft log of a stopped cluster of an earlier release. A command that 0.3.0 rejected would be accepted by a replica that applies it after the upgrade, and the replicas would diverge. Rejected. |
| Delete the gates, except in what that state machine evaluates | Chosen. |

## Decision

`Map.ClusterVersion` returns at least the baseline, so a node behaves as at version 5 on older data. `Map.StoredVersion` returns the header's value,
and only the state machine and the planning of the next version read it. The check of a version change uses the stored version as well:
with the baseline as its lower bound, a replay would have rejected the old command that raised the version from 3 to 4.

Two things had been tied to the rise of the version, and had to be separated from it:

- The defaults of `repack_age`, `checkpoint_period` and `erasure_period` were set when the version reached 4. A node that is down keeps the stored version
  at 3, while the others already write checkpoints, so the leader now sets missing defaults at any version.
- `hold_cluster_version` could keep a stored version below the baseline. It now holds at the baseline at the earliest.

A node migrates its stores when it starts, after which an older binary may refuse them. It therefore first asks one control node per site for its
version, for at most 2 s, and exits if a running cluster is below the baseline.

## Tests

Seven tests of behavior below version 5 were deleted with that behavior. Two of them produced change logs without stored buffers, to check that `undelete`
reports their gaps. No binary of this release can write such a log, so only the archive of 0.3.0 and the unit tests of `recovery` still cover its reader.

Four unit tests had run at version 3 without saying so, because their fixture left the version at zero. The model of growth had therefore never had wide groups.
It now turns them off explicitly, since its writes fill none; the wide groups have their own model.
