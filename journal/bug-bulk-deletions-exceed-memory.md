# Concurrent DeleteObjects requests exceeded memory_limit

## Found

A model that tested the cluster under stress.

## Symptom

160 clients with 1,000 keys per request took a gateway past 1 GiB, and keys got `InternalError` after the step timeout.

## Cause

Each key has a goroutine of about 10 KB, but only its part of the response was reserved.

## Fix

A request reserves 10 KiB per key from a pool of 1/16 of `memory_limit` before it deletes anything. It waits for the pool, or gets
`SlowDown`.

## Test

`TestConcurrentBulkDeletionsAreBounded`.

## Cost

A gateway deletes at most 6,553 keys at a time per GiB of `memory_limit`.
