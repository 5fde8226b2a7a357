# The periodic audit skipped the ranges of an unreachable cell

## Found

A model that read the code. A test on an in-process cluster confirmed it.

## Symptom

While all nodes of an index cell were stopped, the other ranges advanced the time up to which their shares count as
audited. A range of the stopped cell that was due in that time was skipped for a whole `audit_period`.

## Cause

The list of ranges contains only those that a reachable store knows, and the audit took it as complete.

## Fix

The audit fails, and is repeated, unless the listed ranges contain every key. `tristore admin audit` already covered the
keys of unlisted ranges, and a lifecycle scan starts as soon as its range is listed.

## Test

`TestAuditIsNotRecordedWhileACellIsUnreachable` fails without the fix.

## Cost

No range is audited while a whole cell is unreachable.
