# `max_concurrent_moves=0` paused no running move, and did pause rebuilds

## Found

By a model that followed the manual on real processes: a drain kept copying for a minute after the pause. The second half was found in the code during the fix.

## Cause

The setting only limited the start of moves. At full scale a running one copies 111 GB, for 37 minutes.
The same limit applied to the move of a slot whose drive is too full for its rebuild, so the pause also left shards missing.

## Options

| Option | Result |
| --- | --- |
| Keep the move in the map, and let maintainers skip its copies | Rejected on paper. A group with a move accepts no extents, so a pause would keep up to a quarter of the groups from taking writes. The group could not begin the move of a blocked rebuild either. |
| Cancel the moves above the limit | Chosen. Control already cancels moves in an outage, and any lower value works like 0. Those with the fewest uncopied blocks stay. |

A cancellation in the map was not enough, because a maintainer finished the extents that it had begun, four for each destination. Cancelling those tasks at the maintainer
was not enough either: the destination's handler does not learn of it, and wrote 2.0 MB more of a 4.0 MB shard at 50 kB/s. The destination now watches the map.

A move counts as a rebuild while its slot lacks shards and its drive is full. The setting neither prevents nor cancels it.

## Test

`TestLoweredLimitCancelsTheMovesWithTheMostUncopiedBlocks`, `TestPauseOfMovesNeitherPreventsNorCancelsTheMoveOfABlockedRebuild` and `TestCancelledMoveStopsItsRunningCopy` fail without the fix.

## Cost

The files of a cancelled move stay for `quarantine_period`. A later move uses them only if it has the same destination.
