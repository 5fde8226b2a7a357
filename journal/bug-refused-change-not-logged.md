# Refused change requests were not logged

## Found

By a model that tested access rights.

## Symptom

A read-only administrator's attempts to create a key or remove a node left no log record. Neither did a malformed change request.

## Cause

The check of the rights and the decoding returned before the audit record was written.

## Fix

Both are now errors on the one path that writes the record.

## Test

`TestAuditLogRecordsRefusedAndMalformedChanges`

## Cost

None.
