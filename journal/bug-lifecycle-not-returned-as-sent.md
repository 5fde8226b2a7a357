# OpenTofu timed out applying a lifecycle rule

## Found

A model that tested clients.

## Symptom

With AWS provider 6.46, applying the rule of `docs/versioning.md` timed out.

## Cause

The provider waits until it reads back what it sent. The gateway dropped an empty `Prefix` element and
`x-amz-transition-default-minimum-object-size`.

## Fix

From cluster version 5 on, both are stored and returned.

## Test

`TestLifecycleConfigurationIsReturnedAsItWasSent`.

## Cost

Two fields in the cluster map.
