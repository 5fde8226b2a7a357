# Moves in an outage erased the proof of a provisional seal

## Found

By a model that read the sealer after slots had begun to move during outages, and then moved the slots of open extents in virtual time.

## Symptom

No object was lost or unreadable. On 6+6:

| Extent of a writer in the absent site | Then | Effect |
| --- | --- | --- |
| Its last stripe is in five live slots | Two of the other three slots move, or one moves and the node of another restarts | The provisional seal grew from 5 to 10 blocks, over a stripe that was never acknowledged. Health stayed critical until the end of the test, two minutes later. |
| It was never written | All eight live slots move, and the site returns | The final seal marked it unrecoverable. Health was critical with `STRIPES_UNDECODABLE` until the collector could search the index. |

The first effect would have lasted for the outage, because a provisional seal never shrinks, and the stop guard counts it.

## Cause

A [provisional seal](sealing.md#provisional-seals) ends before a stripe that lacks so many slots that it cannot have been durable. Each retry judged that stripe anew.
A slot that had answered "absent" was by then replaced or unreachable, and so counted as a possible holder.

## Options

| Option | Verdict |
| --- | --- |
| Keep a moved slot trusted | The copy has only the blocks of the provisional seal, so its "absent" proves nothing about later ones. Rejected. |
| Ask the former drives | It does not cover a stopped node or a destroyed drive. Rejected. |
| Move no slot of a group with a provisional seal | Nearly every group has one in an outage. Rejected. |
| Take the recorded length as proof that the next stripe was not durable | Chosen. The extent was fenced before that survey, so the fact cannot change. |

The proof assumes that no drive was rolled back, as did both decisions that now use it. The final length does not use it, and still allows for a rollback.
After many moves, a final seal can therefore keep an undecodable last stripe, which the collector then shows to be unreferenced. I did not produce that case.

## Is the wait needed?

A full-size run with a paused site logged many times that a stripe "is in slots []" and that a site's slots are unreachable. These are provisional seals of
extents that are empty or have a two-site code. The absent slots alone could decode a further stripe, which may have been acknowledged if the other site was restored from snapshots,
so the final seal must wait. Reads, writes, repair, moves and `maintenance` continue. Collection, rewriting and erasure of those extents wait, and so does `safe-to-remove` of their former drives.

The warning was repeated after each change of a node in the group: 3,454 times in two simulated outages of 21 nodes. It now appears only for an extent without a provisional seal.

## Test

`TestProvisionalSealExcludesUnacknowledgedStripeThroughoutOutage`, `TestEmptyExtentIsNotReportedAsLostAfterMovesDuringOutage`.
