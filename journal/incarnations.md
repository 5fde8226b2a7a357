# Incarnations

## Decision

`recover` and `attest --accept-data-loss` both call `startIncarnation`. They differ only in what the operator declares: nodes that are
lost, and stores that are abandoned. An abandoned replica is stopped durably, counts toward no quorum, and supplies rows without the change log.

## Problem

Each case is a test in `test/correctness/incarnation_test.go`.

| Failure | Cause | Change |
| --- | --- | --- |
| Nine stopped voters were replaced | A key without a responding replica counted as lost | It is undecided while silent nodes and holders could form any quorum |
| A PUT during a recovery of control was lost | The drives were listed before the fence | The command fences the groups of the newest cached map first |
| Bucket and extent IDs were reused | The attestation resumed the old group | It creates a new one |
| A gateway accepted a revoked key | Its cached map showed a registration that control had lost | A heartbeat after a failure carries the registration, and a recovered map replaces the cached one |
| Old stores served after a release | The header kept 16 spans | It keeps all |
| Voters that were declared lost served a gateway | Only the map fenced them, and they could not reach control | The index client drops their routes |
| A gateway that was cut off together with those voters kept using them | It never received the map | The command refuses while such a gateway is silent or behind, unless it is declared lost too |
| A placement group that only a silent gateway knew was not fenced | Drives accepted appends to any group | A drive first refreshes its map, and refuses a group that it still lacks |
| With five voters, the attestation stopped replicas and then failed | It counted the voters afterwards | It counts them first |
| A bucket answered 503 | Its ranges had different markers | A marker with an advanced attempt replaces them all |

## Options that were rejected without a measurement

- Advancing the counters inside the old group. Both histories then keep the same log positions, and each step exists twice.
- Applying the change log to restored copies. Nine copies that were restored together prove each other and serve, so the log can hold two histories at one position.
- Removing the nodes that are declared lost. That also gives up their data drives.
- Keeping a replaced replica in its database. A voter of the new group needs the same keys. A Pebble checkpoint needs only hard links and a copy of the WAL.
- Completing every partial bucket deletion. Ranges serve before the reconciliation, so that could delete an acknowledged PUT.

## Limits

- A gateway and a quorum of voters that were all declared lost, but still run, continue the old history until one of them reaches control.
  A lease would end that, but gateways must keep serving while control is down.
- The header grows by one entry for each recovered span.
