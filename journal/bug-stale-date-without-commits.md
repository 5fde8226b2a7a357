# `Date` was old while a range could not commit

## Found

By a model that reviewed the journal.

## Symptom

A read of the last object that an idle range had written got the `Date` of that write, while the range could not commit, and on every gateway without the cluster time.
An SDK that ignores `Age` set its clock by it, and its next request could get status 403.

## Cause

A `Date` after `Last-Modified` promises that no later version has that date, and [that promise needs a commit](final-write-times.md). The gateway served the read without one, at any age.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The present `Date` | A PUT that has stalled in the leader's log can still commit with the same date, and a cache then gets a false 304. |
| No `Last-Modified` | Clients that require the header would fail, without a retry. |
| The leader promises from memory | Its successor may have no cluster time, and then commits a delayed PUT with its old date. |
| The leader closes the last second of an idle range | It only makes the case rarer, and needs a timer and a commit in every idle range. |
| **A read of an old object needs its commit** | Built. |

## Fix

An object that is under a minute old is served as before, so `Date` is at most about that old. For an older one, the gateway waits for the commit as long as for any step of a request, and otherwise answers `SlowDown`.
A gateway without the cluster time waits a second, and closes only the object's own second, so its clock cannot move the floor. `Age` is no longer sent.

## Cost

While a range can read but not commit, as when most of its voters' disks stall, the objects of its last second are unreadable if nobody has read them since. Other objects are unaffected.
A site outage and a full index both leave that commit possible.

## Test

`TestDateIsCurrentWhileARangeCannotCommit` and the others in its file. `TestOldOpenSecondLeavesTheSigningTimeOfTheSDKUnchanged` had expected the old `Date`, and now expects the refusal, with the same check of the next request.
On nine processes whose syncs were delayed by 15 s, a HEAD got status 200 with a `Date` that was 75 s old. With the fix it got 503 after 10 s, and 200 with the present `Date` after the stall (one run each).

## Two writes that share a second

An overwrite that starts in its predecessor's second and stalls keeps that date, unless a reader closes the second first. No answer is wrong then: every response for the predecessor had
`Date` equal to `Last-Modified`, which marks the date as weak, exactly as when both writes commit within the second. A leader cannot date a write by its commit, because the entry is final when it is proposed.
