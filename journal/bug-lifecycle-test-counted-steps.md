# The lifecycle fault test expected expiry after steps of the cluster time

## Found

By `TestHistoryAndUploadsExpireExactlyThroughFaults` with `-lifecycle.seed-count 16`. Seed 14 failed in every run, and seed 1 in five of five.

## Symptom

Nothing had expired at the end of the test. Nothing expired early.

## Cause

The test simulates two and then three days by moving the wall and boot clocks, and moves both back after each round. It assumed that control records one of these offsets as elapsed time.
Traces of each pass and each change of the clock history showed two ways in which it does not. Neither is a fault of the product.

1. **All nodes restart with the offset (seed 14).** The first crash comes 221 ms after the offset, before a majority of sites has reported it. A new leader cannot tell the offset from an outage, and records a step, which counts toward no rule.
   In 16 shortened runs, that crash was delayed by 0 to 650 ms. The 12 that recorded a step expired nothing, and the 4 that recorded elapsed time expired the versions.
2. **The boot clocks of two sites go back (seed 1).** A leader fixes the origin of each boot clock at its first sample. The test then takes 400 days from one site, and in the next round 395 days from another.
   The median followed them, so the elapsed time went to -395 days, and earlier steps lay in its future. `DiscountSteps` counts no age across such a step.
   The last round then recorded 70 days of elapsed time, and still expired nothing. A real boot clock never goes back.

The second cause also explains why a repetition of the last round did not help seed 14: its two rounds leave the elapsed time at -5 days.

One earlier run of seed 14 was noted as having recorded the two days as elapsed time without an expiry. Its trace was not kept, and 24 traced runs did not repeat it.
The first guess was a pass that ran before the history had the new time, and counted as the pass of its day. No trace showed such a pass, and a guard against it never triggered.

## Fix

The product is unchanged. The test keeps its seeds and faults, and reads the clock history after each round.
If a round has counted toward the rules, it requires the exact expiry at once, as before. Otherwise it requires that nothing has expired, lets the same days pass without faults, and then requires the exact expiry.

The manual now states the delay. A pass runs at midnight of the cluster time, when an age without the outage is still short of its deadline, so an outage of three minutes can cost one day.

| Rejected, without a measurement | Why |
| --- | --- |
| Another pass whenever the cutoff of a rule changes | It would shorten that delay to the outage, but repeat the scan of every range daily, for as long as the longest rule. |
| Only wall clocks at the wrong site | That drops a fault from the test. |

## Test

`TestOutageDelaysExpiryByItsDurationInWholeDays` checks the stated delay.
All 16 seeds passed twice. In seeds 1, 7, 9 and 14, and once in seed 6, no round counted toward the rules, so the test took the second path. Seeds 6, 7 and 9 were not traced.
With rules that count steps as age, seed 14 and the test of the delay both fail.

## Later changes

The second path no longer omits the faults. It waits until control has recorded each offset as elapsed time, and then injects the same kinds of fault, so every seed requires an exact expiry through faults. All 16 seeds passed once.
The delay of a day [was fixed](bug-short-outage-delays-expiry-by-a-day.md). That fix also rules out the first guess above, because a pass now counts for the day that its clock history allows. The unexplained run of seed 14 has not recurred.
