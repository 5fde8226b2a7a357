# A presigned URL outlived an outage after two sites restarted with slow clocks

## Found

By a model that checked the [argument](limits-of-access.md#presigned-urls-after-a-restart-with-slow-clocks) that no rule can prevent this.

## Symptom

All nodes stop for five minutes. Two sites return with clocks that are an hour behind, as after the failure of their hardware clocks, and the third is right. A URL that had expired meanwhile was served.

## Cause

The cluster time continued from its record, and so lost the outage. The argument had dismissed the third site, because it looks like one site that is ahead.
That holds only if the other two show a possible time. Two sites that are far behind the record do not: the cluster then knows that its time is only a lower bound.

## Fix

While two sites have started over a minute behind the cluster time, the leader also sends the latest site's clock. A URL, a form or a session that has expired by that clock gets `SlowDown`.
The cluster time itself does not follow that one site, which may be wrong too. The leader reuses the field for sites that disagree, which release 0.5.0 ignores beside a cluster time.

## Cost

If two sites are slow and the third is far ahead, valid URLs get `SlowDown` until the clocks are corrected.

## Test

`TestURLThatExpiredDuringAnOutageIsRefusedByTheClockOfTheThirdSite`, also through a failover of control, and `TestOneSiteThatRestartsAheadEndsNoURL`.
On nine processes the expired URL got status 200, and with the fix 503, while a valid one got 200 (one run each).

## What remains

| Case | Why |
| --- | --- |
| Two sites are behind by no more than the outage and a minute | The run equals one with a shorter outage and at most one wrong site, in which the URL must work. |
| No site that is up has a right clock | No clock shows how long the outage was. Refusing every URL would turn a few minutes of extra lifetime into an outage of all downloads. |

The uptime of a machine would measure an outage in which only its process had stopped. A power loss, which is what resets clocks, resets the uptime too, so that was not built.
