# A leader with a wrong time floor acknowledged a wrong date

## Found

By a model that reviewed the journal.

## Symptom

If damage to its memory or store lowered the time floor of a leader, it acknowledged an unconditional PUT with an earlier date than the other replicas stored.
If it had lost the result of a first attempt, it answered the repetition from a second application.

## Cause

An unconditional write is not cross-checked once a peer has confirmed its [admission state](cross-checks.md#the-admission-state), which covered neither the time floor nor the results of writers.

## Fix

Adding the floor to the digest would change the outcome of entries between releases, and cost every range a check per second. Neither is needed, because the result of a PUT reveals the floor: afterwards it is the second of the object's final date.

- The state of a PUT is now distinct from that of a DELETE, so the first PUT after each load is checked. Equal floors then stay equal.
- The machine keeps a checksum of the floor in memory. A mismatch voids the confirmed states.
- A mutation that follows an attempt with an unknown outcome is checked, and so is every answer from a stored result.

No format has changed. A first attempt of the main job gains a multiplication, and a repeated one two messages within a site.
A second application with the same result still changes that replica's row, which no peer then confirms.

## Test

`TestLeaderWithoutItsTimeFloorReportsNoEarlierDate`, `TestOnlyDamageToTheTimeFloorChangesTheAdmissionState` and `TestRepeatedPutNeedsACrossCheck`. No fault damages the memory of a real process.

## Memory that stays unchecked

The manual promises that damaged memory on one machine causes no wrong index row, and asks for ECC memory otherwise. Every check needs a second copy that the damage cannot have reached. These have none:

| Memory | Why no check on that node can cover it |
| --- | --- |
| A gateway's copy of a request | Before the first checksum, a flipped byte is the same as another request. Only the client has a second copy, so a signed payload or `Content-MD5` covers the body, and the signature covers the key only until it is verified. |
| A gateway's copy of a response | There is always a last check before the write to the socket, and damage after it. A client can verify the object's checksum. |
| The cluster map, and the state of Raft | A checksum covers a value at rest, but not the copy or the pointer through which the code then uses it. A node that acts on a flipped term or vote is a Byzantine fault, which Raft does not tolerate. |

Periodic checksums of the map would shorten the exposure without ending it. They were not built.
