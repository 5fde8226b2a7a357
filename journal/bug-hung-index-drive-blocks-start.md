# A hung index drive blocked the start of its node

## Found
By a model that reviewed the code, and then tested it with a FUSE mount that never answers.

## Symptom
The node opened no listener, logged nothing and ignored SIGTERM. Its healthy data drives became due for a rebuild.

## Cause
The start restricted the directory's permissions, read its label and opened both stores, all without a timeout and before anything watched for a signal.

## Fix
The start waits 2 s for the permissions, 10 s for the label, and 1 minute for each store. The store then counts as failed, and opens when the drive answers.
A signal ends a start that is still in progress 10 s later, with exit status 1.

The same timeout now covers an open that hangs inside Pebble, after a drive failure during the first start after release 0.1.0.
That case was not run. Its goroutine still occupies a core until the process is restarted.

## Test
`TestNodeStartsAndServesWithAHungIndexDrive` and `TestSignalEndsAHungStart`.

## Cost
A healthy store that needs over 1 minute to open is reported as failed until it has opened, so a spare can take its votes.
