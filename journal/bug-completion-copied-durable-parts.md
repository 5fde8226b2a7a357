# A completion beside a failed drive copied its durable parts

## Found

By a model that tested the [fix of the durability check](bug-uploads-acknowledged-below-the-rule.md) on real processes. No release had it.

## Symptom

With one failed drive and 70 ms between sites, the completion of 800 MiB got no answer in 200 s and doubled the stored shards. Release 0.5.0 took 0.6 s.

## Cause

For an open extent with a lost slot, the completion asked the drives about every stripe, eight at a time, under one timeout of 2 s. A stripe that it had not reached counted as lost, and so did its copy in the next attempt.

## Fix

A writer sends nothing more to a slot that it has skipped, so the completion asks only about the last of its stripes in each extent. If that one is below the rule, a bisection finds the last durable one.
Each question has its own timeout, and ends as soon as the answers satisfy the rule. If it needs a reachable drive that does not answer in 5 s, the completion gets `SlowDown` and copies nothing.

## Test

`TestNoStripeIsWeakBecauseADriveIsSlow` and `TestOnlyTheStripesThatASlotLacksAreWeakBesideALoss`

## Cost

A slot can fail one append and take the next few that were already in flight. If an upload ends in those, the slot counts for the failed stripe too, until the writer seals the extent about a second later.
