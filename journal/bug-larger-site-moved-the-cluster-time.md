# The larger of two sites moved the cluster time

## Found
By a model that tested the index and control.

## Symptom
One site was down, the clocks of the larger remaining one were 50 s ahead, and control had no quorum for 190 s. The cluster time was then 50 s ahead, and stayed there.

## Cause
A leader without a time took the median of all nodes of the two sites, which is the clock of the site with more nodes. The time that the nodes had kept was only a lower bound, and the wrong time then counted as the third vote.

## Fix
The earlier of the two sites decides. With the existing lower bound, the result is the median of both sites and the kept time, as if the leader had never lost it.
Passing the kept time as a third vote was the first plan. It gives the same result, but would have bypassed the rule that two sites which disagree by over a minute establish no time.

## Test
`TestLargerOfTwoSitesDoesNotMoveTheTimeThatTheirNodesHaveKept`, with clocks that are ahead and behind.

## Cost
If every node of two sites restarts, nothing has kept the time, and a site that is up to a minute behind decides until the third returns. That ends no period early.
