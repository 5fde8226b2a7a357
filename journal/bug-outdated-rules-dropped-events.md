# The events that followed a new notification rule were dropped

## Found
By a model that tested the connectors.

## Symptom
An upload within about a second of an acknowledged rule got neither an event nor a gap, if its webhook already had another rule.

## Cause
The delivering gateway filtered with its cached map, which follows by up to a heartbeat. The cursor then passed the event.

## Options
| Option | Verdict |
| --- | --- |
| Refresh the map for each batch | Rejected by calculation. A batch of 1,000 events takes about 20 ms at the highest rate, and a refresh at least as long, so a backlog could grow. |
| Acknowledge a rule only once every gateway has it | Rejected. One absent gateway would block the change. |
| **Refresh before an event is dropped, and remember how far that refresh holds** | Built. |

## Fix
Before the cached rules drop an event or clip a gap, `feed.Service.ConfirmMap` reads the end of the feed, and then refreshes the map. That map has every rule that preceded any event before this end, so one refresh covers a whole backlog.

The first version waited for that refresh. A model that tested it paused control, and one unselected event then stopped the delivery: 0 of 20 events arrived, against 20 of 20 before the fix.
After a failed refresh, the delivery now continues with the cached rules, while its stored cursor stays before the first dropped event. If the confirmed rules turn out to differ, it returns there.

## Test
`TestAddedRuleAppliesToTheNextChange`, `TestDeliveryContinuesWithoutControlAndReturnsForARuleThatItLacked`.

## Cost
A batch at the end of the feed with an unselected event waits for a listing and for control. While control is unavailable, such a delivery pauses for 2 s in every 12, and its lag grows. If its rules have changed meanwhile, it repeats the events of that time.
