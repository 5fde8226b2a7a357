# A gateway refused PUTs for 2 s while only one site was full

## Found
By a model that checked a recorded history against the promises, with seed 88102, on saturated cores.

## Symptom
Five requests got `SlowDown` with `drives_full` from one gateway, within 2 s. The drives of only one site were full, which must not stop PUTs. An earlier fault of that run had filled the whole cluster.
Nothing was lost or answered wrongly in its 27,402 requests.

## Attempts
Ten trials that aimed at this sequence did not repeat it. They varied the full drives, and had no second fault.

## Cause
A writer took the cluster for full if no group was writable, for any reason, and any drive was full. Beside a full site, a moment in which the drives of another site stall or fail sufficed.
A full cluster refuses its records at once, whereas they wait up to 8 s for any other fault. That run kept no log of it, so the cause was found by reading, and then reproduced with 2 s of failed writes.

## Fix
The cluster counts as full only if no group would be writable even if all its online drives answered.

## Test
`TestWriteBesideOneFullSiteWaitsForABriefFaultOfAnother`.

## Cost
Beside a full site, a gateway that stays cut off from a second one refuses a PUT after 8 s instead of at once, until control marks those nodes as down.
