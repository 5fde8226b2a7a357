# The dashboard hid some problems

## Found
By a model that tested the operator's tools.

## Symptom
It omitted erasure until that was overdue, and whether repacking keeps up. A sign-out on a paused node left the data on the screen. Failing jobs were below healthy ones, states were off a phone's screen, a finding was one long paragraph, and hot prefixes included idle and `.system` rows.

## Cause
The status had no summary of erasure or of late rewrites. The sign-out relied on a reload, which a paused node never answers. The rest was layout.

## Fix
The status has both, and the page adds the backlog's change over up to 15 minutes. The sign-out clears the page first. Jobs are sorted by state, the state is the second column of each table, and a finding shows three components until it is expanded.

## Test
The four tests of `internal/dashboard/operator_views_test.go`, with Chromium.

## Cost
Each status also lists the locations of erasure a second time. That was not measured.
