# A large completion without control skipped its later stripes

## Found

By a model that tested the [fix of the durability check](bug-uploads-acknowledged-below-the-rule.md) on real processes.

## Symptom

With control paused and two shards of the last of 60 parts corrupt, the completion got 200. Without a site and a drive, that part was unreadable.

## Cause

The drives verified the stripes under one timeout of 2 s, and the stripes that this did not reach counted as intact.

## Fix

Every stripe is verified, each with its own timeout. A drive that exceeds it is not asked again in that request, and a request that ends early fails. A completion starts over once control answers again.

Another model then paused the gateway for 3 s during the verification. That one timeout marked every remote drive as silent, and the damaged part got 200 again. A drive now counts as silent only after two timeouts in a row.

## Test

`TestEveryStripeIsVerifiedWithoutControl`. No test covers the return of control during a verification.

## Cost

Without control, a completion takes as long as the drives need to read all of its shards, 16 stripes at a time. A drive that does not answer in two attempts of 2 s still counts as the map shows it.
