# The admin listener had no limit on connections or on the time for a body

## Found

A model that read the code. A test confirmed it.

## Symptom

A connection with an incomplete body was still open after an hour, and the listener accepted any number of connections.
A client without credentials could thus take the file descriptors of the stores.

## Cause

The server limited only the time for the headers and the idle time.

## Fix

The head and the body must arrive within 10 s. At most 2,048 connections are open, or an eighth of the process's
descriptor limit.

A model that reviewed this fix showed that leaked keep-alive connections then blocked `/readyz`. Above half of the limit, each
response therefore closes its connection (`TestIdleConnectionsDoNotBlockAdminListener`).

## Test

`TestAdminListenerLimitsTheTimeForABodyButNotForARequest` and `TestAdminListenerLimitsItsConnections` fail without the
limits.

## Cost

At the limit, new connections wait, including readiness probes.
