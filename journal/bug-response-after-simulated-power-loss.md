# A test delivered a response from after its power loss

## Found

CI, on a change to repair that was not merged.

## Symptom

`TestRebuildResumesAfterPowerLossOfDestination` reported "slot 0 differs from what the writer wrote". With that change, it failed
in 62 of 1,000 runs on a loaded machine.

## Cause

The test, and not repair. It copied the destination's disk, isolated the node, and let the old process run until it was stopped.
The simulated network holds the bytes of an isolated node, and delivers them when it heals. If the old process finished the
rebuild first, the maintainer received its success after the node had restarted on the earlier copy. A real power loss sends no
such response.

| Code | With a pause of 100 ms before the stop | With that pause, and the connections reset |
| --- | --- | --- |
| The unmerged repair | 20 of 20 runs fail | 0 of 20 |
| This repair | 0 of 20 | 0 of 20 |

This repair needs further source reads at the point where the test isolates it, so it cannot finish. With a shard of one unit and
the isolation before its write, it fails in 20 of 20 runs too.

## Fix

The test resets the connections of the old process, as `drivetest.Node.PowerCycle` does. Its workload, timing and assertions are
unchanged.

## Test

`TestRebuildResumesAfterPowerLossOfDestination`.

## Cost

None.
