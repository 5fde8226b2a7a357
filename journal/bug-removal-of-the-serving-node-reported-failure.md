# The removal of the serving node succeeded, and reported a failure

## Found

A model that used the product as an operator.

## Symptom

`tristore admin remove` of the drained node that served the request returned an error and wrote an audit record of
failure, although the node was removed.

## Cause

After the commit, the node waited for the new map. Control refuses a removed node from the commit on.

## Fix

A node refuses to remove itself, with status 421, and the client sends the request to the next node. Ignoring the error
was rejected: after a lost response, the node could still not learn the result.

## Test

`TestRemovalOfTheServingNodeGoesToAnotherNode` fails without the fix.

## Cost

With only that node as `--endpoint`, the command is refused.
