# A copy to a hot key reported its provisional time

## Found

By a model that tested the provisional times under a stress of one key.

## Symptom

Reads returned a `Last-Modified` one second after the `LastModified` in the result of the object's copy.

## Cause

The copy learned its confirmed time from a read, which found nothing if the object was replaced by then. If the confirmation had failed, that read returned the provisional time.

## Fix

The confirmation returns the final time, also if a reader has made it first. A copy that reads a provisional time gets 500.

With three copying clients for each of four keys and 40 ms between sites, 126 of 8,659 reads differed before, and 4 of 8,026 after. Those four took over 0.5 s and had the earlier date, as expected of a read that
[gives up after eight provisional times](../docs/s3-compatibility.md#time). A copy can also still report the earlier date if its response is lost or late, and the object is replaced before it asks again. No row then has the final time.

## Test

`TestWriteReportsItsConfirmedTimeAlthoughItIsDeleted`, `TestWriteReportsNoProvisionalTime`.

## Cost

A copy whose confirmation fails gets 500, although it has taken effect. Other copies with a provisional time save a read.
