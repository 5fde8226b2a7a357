# Without control, failed drives counted toward the durability rule

## Found

By a model that tested the store on real processes, by reading the [check of the durability rule](bug-uploads-acknowledged-below-the-rule.md).

## Symptom

A gateway was cut off from the control nodes, and two drives with shards of a part failed, one in each of two sites. Its completion got 200 and copied nothing. Without the third site and a drive, the object was unreadable.

## Cause

Without control, the gateway asks the drives. It treated every error as silence, also the answer of a node that it has no working drive with that ID. A silent drive counts as the map shows it, and that map was old.

## Fix

That answer now makes the slot invalid, for a slow PUT too. Two mistakes of the same kind were beside it: a drive with a full queue counted as silent at once, and is now asked again until the timeout; and a second attempt discarded the damage that the first had found.

Counting only the drives that answer was rejected. A drive whose node is merely down also counts while control answers, and in the first seconds of a site's failure every slow PUT would be written again or refused.

## Test

`TestDrivesThatAnswerAsFailedDoNotCountWithoutControl` failed before the fix, and the tester's script passes on real processes. The two further mistakes have no test of their own.
