# The phases of a recovery

**Decision.** One function derives the phase of a metadata recovery from the header: none, restoring, reconciling or awaiting release.
Pure functions in `control/state` are the only transitions, and from cluster version 6 control rejects any other change. `recover` is two lists of idempotent steps.

## Problem

Eight fields of the header encode a recovery. The command edited them in seven closures, and control validated none. Four bugs were missing
transitions, among them [an early release](bug-early-release-hides-loss.md) and [a release before the reconciliation](bug-release-preceded-bucket-reconciliation.md).

Writing the table showed a fifth, by reading. The release checked the phase on one map, and then cleared the hold on whichever header was current.
A recovery that began in between lost its hold, so the collector could delete the copies that its audit needs. The release now names the incarnation that it checked.

## Options

| Option | Result |
| --- | --- |
| Store the phase | Rejected: the commands of 0.4.0 edit the old fields during an upgrade, so both would have to agree. |
| One control command for each transition | Rejected: the compare-and-swap would remain for version 5, so each transition would exist twice. |
| Derive the phase, and check each change of the header | Chosen. No stored format changes, and older logs replay unchecked. |

The header does not record whether a recovery includes the index. One of control alone therefore stays in `restoring` until it has finished.
No decision depends on that difference.
