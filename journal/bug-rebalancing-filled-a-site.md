# Rebalancing filled a site that was 60% full

## Found

A model that tested the storage tier, on real processes with twelve drives of 32 MiB in one site.

## Symptom

A machine was rebuilt elsewhere and returned. Rebalancing then took every drive to between 80 and 100%. A drive that
failed next was not rebuilt: 85 and 92 extents remained after 60 s.

## Cause

Placement counted only the bytes of assigned slots. The files of former slots stay for `quarantine_period`, so a drive
full of them appeared empty, and a move appeared to free its source.

## First fix

The model took each drive's used bytes from its heartbeat, and added what rebuilds and moves had yet to write. That remains.
Rebalancing also had to leave the least of two slots, 20% of the drive, and half of its share of the site's free space.

That headroom failed in 5 of 13 runs of the reproduction. It could not succeed: the rebuild of the absent machine alone takes the other drives to about 82%, and
a slot fits only on the drives that its group does not use. No reserve in the rebalancer covers a second machine either. The space was there all along, in duplicates of shards.

## Options

| Option | Result |
| --- | --- |
| More headroom | Rejected for the reason above. It would also stop the balancing of fuller sites. |
| Delete former slots when a repair write gets ENOSPC | Rejected on paper. Control would have to assign slots without knowing which drives can free space, and the verification would start only when the rebuild has stopped. |
| Delete them whenever the drive is full | Rejected. It would shorten the quarantine for clients' writes, which can omit the site instead. |
| Drives report what they could delete, and control flags those whose rebuilds do not fit | Chosen. |
| Let a returning drive take back its own slots first | Built only as a credit: a slot needs no space on a drive that still has its files. A preference would need the report before the first moves, which begin 2 s after the return, while the first sweep takes 20 s. |

## Fix

Each sweep reports the bytes of the drive's former slots, and the reclaimable part. A lost or blocked slot goes to a drive with free space if there is one, and otherwise to one that can reclaim it.
From cluster version 6, control sets `lacks_rebuild_space` while the pending rebuilds of a drive exceed its space, and the drive deletes one former slot at a time.

The flag proves nothing. `reclaimSpace` lists the five conditions of a deletion, and each has a mutation. Two of them were not obvious:

- The ordinary deletion checks only the block trailers of the successor. An early one also checks each unit against its header, because no periodic scrub need have seen that file.
- A quarantine also waits for a late change log. Without that, a recovery of control could return the slot to the drive that has deleted it, so the early deletion waits too.
  At first it did not in a full cluster, where control reported no lag so that the collector could free space. A model found that in the code; control now always reports it.

The credit is needed for correctness, not only for speed. If an added machine dies soon after rebalancing, the former files are those of its own slots. They have no successor and cannot be reclaimed, but the rebuild can use them.

The headroom and its two constants are gone. A move of the rebalancer takes at most half of the free space, so that clients keep some until the quarantine ends.
At first that included the reserve, and rebalancing then took drives of 32 MiB to 98%, where they refuse clients. Excluding it did not end that. The likely cause is that a slot of 2.4 MB is copied between two heartbeats, so
control plans the next move with the old usage: at 300 kB/s, no drive passed 92% in one run. On real drives the error is the writes of a few seconds, which the reserve covers.
In four more runs without a rate limit, the fullest drive reached 94 to 98%, and one run raised `DRIVE_FULL`. With 0.4.0, the returned drives reached 83% in two runs.
No run refused any of 12 PUTs while another site was paused.

## Test

`TestRebuildTakesTheSpaceOfAReturnedDrive` replaces the script on real processes, and `reclaim_test.go` covers each condition.
The script then passed 8 of 8 runs. That says little: the two runs whose logs were counted reclaimed nothing, and the old code passed 3 of 3 on that day.
A variant that loses a second machine in place of one drive decides it. 0.4.0 left slots without a drive, with the site at 94 to 100%. The fix rebuilt everything in 2 of 2 runs,
after 24 and 22 reclamations, and all 402 objects were read back.

## Cost

A reclaimed slot is read once within its site. A drive that rebuilds this way can stay in its reserve until the quarantine ends, and writers then omit its site in its groups.
The former files of an extent that has been deleted have no successor, so they always wait for their quarantine. Nothing is reclaimed while deletions are suspended.
