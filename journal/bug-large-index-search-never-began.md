# A search for many extents never began

## Found

By reading, and shown in a unit test. After a recovery, every extent with an erased name needs the search of the whole index at the end of its life, so a search can reach its limit of 16,384 extents.

## Cause

The rows were read from two sites one after another, under one timeout of 30 minutes. One read took 44 to 110 ms with 20 ms between sites, so 16,384 take at least 38 minutes with 70 ms.
Every attempt would then fail before its search, and the undecodable extents, whose readable records lack redundancy until then, would wait with the others.
The selection also went by group, so they could wait for many searches of hours each.

## Fix

32 reads run at once, which takes 72 s at two round trips each. One read for 1,000 rows was rejected on paper: two sites must agree on all of them at once.
Undecodable extents are selected first, and quarantined ones second, because a full cluster needs their space to move the records of the rest.

`TestFullSearchBeginsInTimeAndTakesTheUrgentExtentsFirst` failed with the timeout. No real search of that size was run. Its results are still applied one extent at a time, each under a timeout of its own.
