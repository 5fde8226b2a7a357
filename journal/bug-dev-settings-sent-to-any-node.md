# `dev --set` failed if the first node lacked the control role

## Found

By a model that repeated the reproduction of another bug.

## Symptom

The cluster never became ready, and the last answer was "permission denied".

## Cause

`dev` sent the settings to its first node, although only control nodes may change them. In 0.3.0 that went unnoticed on a new cluster, because an unchanged header needs no such right.
Since a change [names its requester](bug-revoked-administrator-changed-cluster.md), it always does.

## Fix

`dev` sends them to the control nodes, as `tristore admin` does.

## Test

`TestSettingsAreSentToAControlNode`

## Cost

None.
