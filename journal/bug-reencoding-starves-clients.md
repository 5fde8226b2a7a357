# Re-encoding after a site outage makes PUTs fail on limited links

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

Each site receives 100 Mbit/s through one drop-tail queue, without the DSCP priorities that the manual requires. From 10 to 50 s after the return of a site, 1 to 2% of PUTs failed, with a p99 of 1.2 s. The cluster had served that load during the outage.

## Cause

It was not traced. Re-encoding is the load, because the same run passes without it.

## Test

There is none. It has shown only with real TCP on a shaped link, and the simulated network drops no packets.
