# Health and `safe-to-stop` ignored a failed link

## Found

By a model that tested the operator's commands.

## Symptom

With the link between two sites down, health was `ok` and the third site was safe to stop. After its stop, every request failed.

## Cause

All evidence came from single points: the serving node and each leader. In the connected site they reached every voter.

## Fix

Each store adds the peers that its failure detector considers dead to its report. Two running members of one group that cannot hear each other raise `LINK_DOWN`, and a stop is approved only if it leaves no such pair. Computing the quorums that remain was rejected, because the margins of each gateway would need the same treatment. Links between nodes that share no group are not observed.

## Test

`TestSiteBetweenAFailedLinkIsNotSafeToStop`

## Cost

While a link is down, only a stop that includes one of its ends is approved. No message was added.
