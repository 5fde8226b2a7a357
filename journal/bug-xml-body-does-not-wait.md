# An XML body did not wait for memory that unsigned requests held

## Found

By a model that tested access control on real processes.

## Symptom

400 unsigned STS requests paused before their last byte. A large DeleteObjects request then got `SlowDown` at once, where the manual promises a wait of up to 5 s.

## Cause

`meteredReader` called `TryReserve` for each 16 KiB, and never waited. `handleSTS` reads its body from the same pool before any authentication.

## Options

| Option | Verdict |
| --- | --- |
| Wait for each 16 KiB | Large bodies that each hold a part of the pool wait for each other until their timeouts. Unsigned requests could still hold all of it. |
| Reserve the declared length before the first byte | A client that sends nothing holds 4 MiB. |
| Charge the bytes as they arrive, and queue once for the whole rest if that fails | Chosen |

## Fix

The share of XML bodies is now two pools of equal size. Nobody queues for the first. A signed request that finds it exhausted queues for the rest of its body in the second, whose holders never wait for it again. Unsigned requests cannot use the second.
An STS request below 16 KiB needs neither, as before.

## Test

`TestXMLBodyWaitsForMemoryThatUnsignedRequestsHold` failed before the fix, and `TestConcurrentLargeXMLBodiesAllObtainMemory` covers the queue. The tester's script passes on real processes.
