# Maintenance deferred the rebuild of a replaced drive

## Found

By a model that tested the operator's tools on real processes.

## Symptom

A drive was replaced during the runbook "Service a machine". The runbook ends the maintenance when health is `ok`, but nothing was
rebuilt until the maintenance ended.

## Cause

Maintenance kept the slots of every failed drive of the node, even if another drive had taken its directory.

## Fix

Maintenance does not keep the slots of such a drive.

## Test

`TestMaintenanceDoesNotDeferRebuildOfReplacedDrive`.

## Cost

An empty drive that is mounted by mistake during maintenance starts a rebuild.
