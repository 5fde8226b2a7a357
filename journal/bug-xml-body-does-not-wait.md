# An XML body does not wait for memory that unsigned requests hold

**This bug is open.**

## Found

By a model that tested access control on real processes. No fix was attempted.

## Symptom

400 unsigned STS requests pause before their last byte. A large DeleteObjects request then gets `SlowDown` at once, where the manual promises a wait of up to 5 s.

## Cause

`meteredReader` calls `TryReserve` for each 16 KiB, and never waits. `handleSTS` reads its body from the same pool before any authentication.

## Test

`TestXMLBodyWaitsForMemoryThatUnsignedRequestsHold` is expected to fail.
