# An overload does not end if the round trip rises during it

**This bug is open.**

## Found

By arithmetic, in [an earlier fix](bug-overload-of-a-distant-range-did-not-end.md#what-remains). No fix was attempted.

## Symptom

The round trip between sites rises from 20 to 450 ms as an overload of a range ends. 10 s later, 37% of 1,000 PUT/s were still refused, in virtual time.

## Cause

The latency filter of a gateway does not raise its constant part within 10 s of an overload. It takes the longer round trip for a queue, which prolongs that overload.

## Test

`TestOverloadEndsAlthoughTheRoundTripHasRisen` is expected to fail. Its mark allows a pass: in one run of 20, the slow links caused no refusal at all, although PUTs took up to 25 s. That is probably another bug, and was not traced.
A burst on links that are all slow also [costs three or four elections](raft-overload.md#limits), which no test shows.
