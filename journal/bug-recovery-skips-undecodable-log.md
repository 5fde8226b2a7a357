# A recovery took undecodable stripes for the end of the log

## Found

By a model that tested leads from reading the code.

## Symptom

One site's data drives were restored from a copy, and another site was only stopped. `recover` exited with status 0 and no warning, and PUTs from 20 s earlier returned 404.

## Cause

The reader skipped every stripe that the listed files could not decode, as if its append had been interrupted.

## Fix

A stripe with a successor was acknowledged. `recover` refuses if nodes that do not answer could make it decodable, unless they are removed or named with `--lost`.
Otherwise both `recover` and `undelete` print the stripe and exit with status 2. `recover` now has that status for a gap too.

Two kinds of undecodable stripe are normal. Drives that were offline keep files of deleted extents, so the extent's row decides: it must be open, or sealed after the
recovery point. A crash leaves an incomplete last stripe, so a refusal would prevent a recovery without one site. `recover` reports such a stripe if absent drives could decode it.

At first an index node without other roles could not read that row, which failed the recovery in simulation seed 206. It may now call `ListExtents`.

## Test

`TestRecoveryRefusesOrReportsAnUndecodableLog` and `TestUndeleteReportsAnUndecodableLog`.

## Cost

A recovery without one site can warn of a last stripe that was never acknowledged. A destroyed last stripe is not reported if no absent drive could complete it;
the printed recovery point is then still correct.
