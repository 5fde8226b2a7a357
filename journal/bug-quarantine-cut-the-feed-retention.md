# A longer quarantine cut the retention of every feed to 5 s

## Found
By a model that tested the operator's tools.

## Symptom
`settings quarantine_period=10d`, which the runbook of `undelete` suggests, expired all events. It needed no admin certificate, and `settings` still showed three days.

## Cause
Events name deleted keys, so the retention is at most half of what `erasure_period` has beyond its minimum, and that minimum is three quarantines. The validation, the guard and the display saw only the configured value.

## Options
| Option | Verdict |
| --- | --- |
| Require the certificate for a shorter derived value | Not enough. An operator normally has it, and would lose the events all the same. |
| Raise `erasure_period` automatically | Rejected. It would silently weaken the promise of erasure. |
| Refuse every configuration in which the limit applies | Rejected. The manual allows an `erasure_period` of minutes, and the file of an existing cluster must still load. |
| **Refuse a change that cuts the retention as a side effect** | Built. |

## Fix
`cluster.CheckFeedRetention` refuses a change that lowers the derived retention, or raises `feed_retention` beyond its limit, and names the `erasure_period` that would allow it.
Only a shorter `erasure_period` may cut the retention, and that needs the certificate. A model that tested the fix hid a longer quarantine behind a slightly shorter `erasure_period`, so that exception no longer applies if the minimum rises. A new cluster's file is compared with the defaults in the same way. `settings` shows the value in effect.

## Test
`TestOnlyAShorterErasurePeriodCutsTheRetentionAsASideEffect`, `TestOnlyANewClusterRefusesSettingsThatCutTheRetentionOfFeeds`.

## Cost
With the other defaults, a quarantine above eight days needs a longer `erasure_period` in the same command.
