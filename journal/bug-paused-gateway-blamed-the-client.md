# A paused gateway reported that the client was too slow

## Found

By a model that checked histories under faults.

## Symptom

After a gateway was paused for 32 s, uploads that had never stalled got `400 RequestTimeout`.

## Cause

The pause counted as time spent waiting for the client, although its bytes were in the socket's buffer.

## Fix

A read of a body that took over half of the stall timeout leaves no debt. If it has timed out, the gateway first reads what has arrived.
A pause during a write or a request head still closes the connection, which tells the client nothing wrong.

## Test

`TestPauseOfTheProcessDoesNotCountAgainstTheClient`. On real processes, 2 of 12 uploads got the error before the fix, and 0 of 24 after it.

## Cost

A stalled client keeps its connection for 250 ms longer.
