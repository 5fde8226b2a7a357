# The repacker relocated records after a stale check

## Found

By a model that read the repacker for release 0.4.0.

## Symptom

A repacker that was cut off for a second sent a batch of relocations after deletions had been suspended, or an erasure had been requested.
No object is at risk, because control itself refuses to quarantine the input during a suspension. But a relocation writes its key to the log of the range, also for an object that was deleted meanwhile, so that name could outlive the erasure.

## Cause

The repacker checked its cached map, and then waited up to 30 s for control, and as long again for the index.

## Fix

Moving the check behind the wait does not suffice, because control's answer can precede the node's next update of the map. The read of the output's row, once in 2 s, now also refreshes the map, and is repeated if it took that long.
The check follows it, and is repeated for each new map until the index has answered.

A relocation that is already sent, or whose process is paused after the check, can still arrive later, as any request of a client can.

## Test

`TestRepackerSendsNoRelocationAfterAChangeOfTheHeader`. Both of its cases fail without the fix.

## Cost

One more read of control every 2 s during relocations. An output is abandoned if control answers no read within 2 s for 30 s.
