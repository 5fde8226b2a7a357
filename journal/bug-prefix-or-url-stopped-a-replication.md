# A rule with a prefix, or another spelling of the URL, stopped a replication

## Found

By a model that tested against other services, and by one that tested the connectors. MinIO answered a scan's first listing with 501 forever. After `destinations add --replace` with a trailing slash, nothing was copied.

## Cause

The marker of a span could lack the rule's prefix. The job's ID had the normalized URL, and its worker compared the raw ones.

## Fix

A listing drops a marker that precedes its prefix, and is empty after one that follows it. Both comparisons use one normalization.
A follower also confirms its configuration with control before each batch, because one had copied an upload that followed its acknowledged removal. A gateway that cannot reach control continues.

## Test

`TestPrefixRuleSendsNoMarkerOutsidePrefix` and `TestOtherSpellingOfURLKeepsReplicationRunning` failed before the fix, and `TestRemovedReplicationCopiesNoLaterUpload` in one run of three.

## Cost

A batch waits for one call to control, for at most a second.
