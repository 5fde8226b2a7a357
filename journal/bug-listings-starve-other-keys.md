# The listings of one access key starve the PUTs of other owners

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

One key listed from 280 connections, on links of 10 MB/s. The PUTs of another owner then took a median of 5 to 8 s, and some got status 500.

## Cause

No limiter admits listings. Their reads are `classUnbatched`, so they bypass the window of a store, and their answers share one queue with those of commits. An attempt that times out is sent again while its answer still waits.

## Test

`TestListingsOfOneAccessKeyDelayNoPutOfAnotherOwner` is expected to fail, with status 500 after 11 s of virtual time.
Two earlier versions did not show the cause: a gateway with a replica lists from its own store, and one with the smallest `memory_limit` starts too few listings at once.
