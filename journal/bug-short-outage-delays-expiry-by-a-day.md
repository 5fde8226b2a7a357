# A short outage of control delays lifecycle expiry by a day

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

After an outage of three minutes, objects and uploads that were written before it expire a day late. Nothing expires early.

## Cause

An outage does not count toward an age, so at midnight that age is three minutes short. A range has one pass per day, at midnight. [An earlier entry](bug-lifecycle-test-counted-steps.md) has a rejected fix.

## Test

`TestShortOutageDelaysExpiryByLessThanAnHour` is expected to fail. `TestOutageDelaysExpiryByItsDurationInWholeDays` asserts the present delay for passes at midnight.
