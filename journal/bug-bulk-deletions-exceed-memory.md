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

## The fix refused ordinary clients

Of 200 requests from 30 clients with 1,000 keys each, 155 then got `SlowDown`: six fitted into the pool, and a pool refuses new requests once a wait has taken 250 ms.
An entry with only a key now has no goroutine. All those of a request share one wait in the index client, and reserve 2 KiB each. A request also waits up to 5 s for the pool, whatever the
earlier waits were. Entries with a version ID or a condition keep their goroutines, because each may need further steps for its lock. `TestThirtyConcurrentBulkDeletionsSucceed` covers this.

## The shared wait made a closing bucket sequential

Found by reading the change. A delete marker waits while a DeleteBucket has closed its bucket. The first attempts of a request's keys ran together, but each key then waited 100 ms and was repeated in turn, even
after the bucket had opened again. In virtual time, with 30 ms between sites, the timeout of 10 s ended a request of 1,000 keys at the 62nd or 117th; the rest got errors, and no answer was wrong.
`executeMutations` now repeats all delayed mutations together, and a single mutation takes the same path. `TestDeleteMarkersOfOneCallWaitTogetherForAClosingBucket` fails without it.
