# A lifecycle rule with a date followed clocks that stayed wrong

## Found

By the model that fixed [starts with wrong clocks](bug-start-with-wrong-clocks-expired-objects.md), as the remainder of that bug.

## Symptom

Thirty days after all nodes had started with clocks that were ahead, objects expired before the `Date` of their rule.

## Cause

A step that had lasted 30 days counted as confirmed.

## Fix

A rule stores the offset of the clock history when it is put, because the signature of that request confirms the cluster time. Its date must also have passed by the elapsed time plus that offset.
Discounting every step since the creation of the cluster would delay a rule by decades if that was in 1970.

The 30 days remain for a rule that a client with the same wrong clock puts after the step. Nothing contradicts that time.

## Test

`TestDateRuleFollowsNoStepAfterItWasPut`.

## Cost

A rule with a date is late by the outages of control of more than two minutes since it was put. It has one more field from cluster version 5 on.
