# A stripe with two wrongly encoded units was unreadable

## Found

A model that reviewed the documented limits.

## Symptom

If a gateway encoded two units of a stripe wrongly, under valid checksums, a read failed although enough sound units existed.

## Cause

The last resort of a read omitted only one unit at a time.

## Fix

It searches for ever smaller subsets that form a code word, and accepts one only if the result matches the record's checksums. The
search ends after about 4,096 subsets. That covers all subsets of 12 slots, and all pairs of 36. Wider stripes are verified when
they are written.

## Test

`TestSeveralWronglyEncodedUnitsAreDecoded`.

## Cost

Processor time for such stripes only. It was not measured.
