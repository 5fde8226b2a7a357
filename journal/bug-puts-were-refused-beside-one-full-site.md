# A gateway refused PUTs for 2 s while only one site was full

**This bug is open.** It has no test.

## Found
By a model that checked a recorded history against the promises, with seed 88102, on saturated cores.

## Symptom
Five requests got `SlowDown` with `drives_full` from one gateway, within 2 s. The drives of only one site were full, which must not stop PUTs. An earlier fault of that run had filled the whole cluster.
Nothing was lost or answered wrongly in its 27,402 requests.

## Attempts
Ten trials that aimed at this sequence did not repeat it. The cause is unknown.
