# A download that the gateway aborted was not logged

## Found

By a model that tested the clients.

## Symptom

A download that fell below the minimum rate ended without a log line, although the manual promises one for every aborted response.

## Cause

Every failed write counted as the client's own disconnection.

## Fix

A write that exceeds the deadline of the gateway is logged.
The same check found three inexact limits in the manual, which now has the right ones: the time until a stalled download ends, the bytes that a scope counts, and that peers relay no revocation.

## Test

`TestResponseThatTheGatewayAbortsIsLogged`

## Cost

None.
