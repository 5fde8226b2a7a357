# A retention ended early by the error of the cluster time

## Found
By a model that tested access and locks. The manual had stated it as a limit.

## Symptom
The clocks of two sites stepped 55 s ahead. A client with a right clock then set a compliance retention of 75 s, and could delete the version long before its date.

## Cause
The period that the uptime clocks must measure was the date minus the cluster time.

## Options
| Option | Verdict |
| --- | --- |
| Refuse a deletion whose signature is dated before the retention's date | Rejected. The one who deletes chooses that date. |
| Require the date by the clock of every site | Rejected. One time server can step all three, and one slow site would block deletions. |
| **Count the period from the date of the signature that sets the retention** | Built. It had been [rejected earlier](bug-small-clock-steps-ended-retentions.md), because a client with a slow clock is then refused after its date. That is the safe direction, and is bounded by the 15 minutes that signatures tolerate. |

The signature has whole seconds, so the end of its second counts. Otherwise an ordinary retention would end up to a second later, beyond what a deletion waits for. The margin of 2 s covers the difference.
A presigned URL or a form can be days old, so its date counts for at most a minute, the largest step that running clocks can give the cluster time.

## Test
`TestRetentionThatIsSetWhileTheClusterTimeIsAheadLastsUntilItsDate`. `TestRetentionThatBeginsAfterAStepKeepsItsDateOnceTheTimeIsCorrected` had expected the end within a second of the date, although it restarts all nodes.
That held only because the period was too short. It now allows the duration of the restart, as the other tests with a restart do; its bound on an early end is unchanged.

## Cost
A retention from a client whose clock is slow ends later by that error, and one from an old presigned URL by up to a minute. A deletion gets `SlowDown` meanwhile.

## What remains
A presigned URL proves nothing about a cluster time that is more than a minute ahead. [Jumps of the clocks of successive leaders](bug-short-clock-jumps-add-up.md) were fixed later.
