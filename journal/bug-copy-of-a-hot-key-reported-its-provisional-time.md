# A copy to a hot key reported its provisional time

## Found

By a model that tested the provisional times under a stress of one key.

## Symptom

Reads returned a `Last-Modified` one second after the `LastModified` in the result of the object's copy.

## Cause

The copy learned its confirmed time from a read, which found nothing if the object was replaced by then. If the confirmation had failed, that read returned the provisional time.

## Fix

The confirmation returns the final time, also if a reader has made it first. A copy that reads a provisional time gets 500.

With three copying clients for each of four keys and 40 ms between sites, 126 of 8,659 reads differed before, and 4 of 8,026 after. In a traced run, all 6 that differed were among the 23 reads that had
[given up after eight provisional times](bug-read-of-a-hot-key-returned-a-provisional-time.md).

A copy gets 500 if a response is lost and the object is replaced before it asks again, unless the successor has the same second.

## Test

`TestWriteReportsItsConfirmedTimeAlthoughItIsDeleted`, `TestWriteReportsNoProvisionalTime`, `TestWriteWithALostResponseReportsNoEarlierTime`.

## Cost

A copy whose confirmation fails gets 500, although it has taken effect. Other copies with a provisional time save a read.

## Open

| Case | Failed attempt |
| --- | --- |
| A reader confirms the time, and the object is replaced, before the copy's confirmation arrives: `TestWriteWithALateResponseReportsNoEarlierTime` | No row then has the final time. Refusing every copy whose successor has another second passed that test, but 192 of 2,171 copies got 500 in the stress without faults. |
| A read whose confirmation fails: `TestReadWhoseConfirmationFailsReturnsTheFinalTime` | With a refusal, the object in that test was unreadable while its range refused the write, as a range with full drives does. |
