# The guards approved the stop of a store's witnesses

## Found
By a model that tested the operator's tools on real processes.

## Symptom
During the outage of a site, or with `permanent_witnesses`, drained storage nodes were approved by `maintenance`, `safe-to-remove` and `remove`. When they stopped, every PUT and GET failed.

## Cause
They held the [registers](node-witnesses.md) of the voters. A store needs a write quorum of those to acknowledge a write, and also to replace them. No guard knew of registers, and a drain did not move them.

## Fix
- A store reports its registers. A guard refuses if a running store would lack a write quorum, and a node with a register is not empty.
- A store avoids nodes that drain, are in maintenance or were asked to stop, unless too few others answer. `maintenance` waits for that, as it does for votes.
- A stop can itself begin an outage, for which the stores then choose registers among the other targets. The guard therefore also checks the sets that they would choose, with the stores' own function.

| Rejected | Reason |
| --- | --- |
| Counting the register of a removed node as deleted | That node can be activated again, and would then prove an old copy. |
| Requiring a write quorum and one more witness | With three machines per site it refuses the stop of a healthy site. The stores restore their margin within a second. |
| Never choosing a draining node | With one small site in maintenance and another down, no store would have registers. |

## Test
`TestRemovedWitnessesStopNoService`, `TestMaintenanceOfWitnessesInAnOutageStopsNoService` and `TestGuardsCountWitnessesAndMasterKeys`.

## Cost
An optional field in a store's report. `maintenance` of many witnesses waits for one replacement of the registers. Stores of release 0.5.0 report none, so during an upgrade only the predicted sets are checked.
