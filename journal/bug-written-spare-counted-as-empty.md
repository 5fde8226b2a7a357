# A written spare log extent counted as empty

## Found

By the model that [designed the spares](spare-log-extents.md), as a remaining limit. It was not shown on real processes.

## Symptom

Until its seal, the guards ignored a spare in which the change log had continued without control. They could approve a stop that left those changes unreadable.

## Cause

The row of a spare says only that it may be empty. Its writer appends while it cannot reach control, so control did not know.

## Fix

Each heartbeat states whether the node has a written spare without a seal. The status of control, which the guards and health read, shows a spare as empty only if a heartbeat of its writer has denied that within 3 s. Any other counts as an open extent.

## Test

`TestSpareCountsAsWrittenUnlessItsWriterDeniesThat`

## Cost

After the crash of an index node, its spares count as open extents until their seals, so a guard can refuse for about `writer_lease` longer. A node of release 0.5.0 sends no such statement, and its spares count as empty while it is heard.
