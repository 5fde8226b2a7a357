# `MARGIN_EXHAUSTED` appeared briefly without damage

## Found

By models that checked the cluster under faults, [once](checks-0.4.0.md) and [again](fault-check.md).

## Symptom

The finding lasted 40 s after a power loss, and one sample of the status at the end of a partition.

## Cause

Both faults leave extents whose last stripe was never acknowledged. The sealer keeps such a stripe if it is decodable, and writes its other units. It still recorded all those slots as missing, for the whole extent.
A stripe in exactly six of twelve slots therefore gave a margin of zero until repair had examined each slot, although every drive had every block.

The two runs kept no rows, so this cause was found by reading, and shown on one extent. The finding is also right, and equally brief, while only half of a group's drives have returned.

## Fix

A slot is not missing if it has synced every unit that it lacked, and lacks no other stripe.

## Test

Three cases of `TestRecoverySealDecisions` had expected the six missing slots, and now expect none. The test also verifies every block of each slot that is not missing. `TestSlotThatRefusesTheUnitOfAnUnacknowledgedTailStaysMissing` covers a failed write.
