# One lost stripe ended the repair of a quarantined extent

## Found

By a model that read the code; another reproduced it.

## Symptom

A quarantined extent had an undecodable stripe, and then lost its files one at a time. None was rebuilt, so `undelete` could not restore the objects of its other stripes.

## Cause

Such an extent must not block a drain, and one predicate selected the extents of both moves and repair. Faults within the durability promise can leave a stripe undecodable that was never acknowledged.

## Fix

The inventory and repair now cover those extents, at the priority of quarantined ones. Moves still do not copy them, but each change of the group's slots ends the delay of their repair.

## Test

`TestQuarantinedExtentWithALostStripeIsRebuilt`. `TestQuarantinedExtentWithALostStripeIsScrubbed` is expected to fail.

## Cost

Their slots stay missing, so the rebuild of one of them, in turn, is repeated every 2 minutes until the quarantine ends, and logs a warning. A further loss in a missing slot waits for its turn.
Meanwhile each poll reads all quarantined rows of the group.
They are not scrubbed, health does not count them, and a drain does not wait for their repair.
