# A witness whose drives were mounted late hid a restore

## Found

By a model that tested the asynchronous witnesses on real processes.

## Symptom

All nodes stopped, the nine index directories were restored, and the data drives appeared 8 s after their nodes had started. Old rows were served with health `ok`, and the restored stores then overwrote the witness files.

## Cause

A witness took a directory that it could not read for a drive without a record, and read its drives only once. The store counted that empty answer, and never asked again.

## Fix

A directory counts only if it has a record or a superblock. Until the witness has read all its drives, it reads them before each answer and each write, and the store keeps asking it. The answer counts towards the two sites only if a drive was read. Each drive has a record that is at most a few minutes old, so a partial mount can hide only a restore of such recent copies, and only until the other drives appear.

| Rejected | Reason |
| --- | --- |
| Require most drives | Built first. A model that tested it doubled the drives of a stopped cluster, which then never started: a drive is formatted only once control runs. Two dead drives in each of two sites did the same to a small cluster. |
| Apply the rule to every storage node | A new cluster formats its drives only once control runs. A store therefore names only witnesses that have registered a drive. |

## Test

`TestWitnessesWithoutTheirDrivesProveNoStore` and `TestWitnessesWithOneOfTheirDrivesNeedNoOperator`. The original case on real processes now gets no answer from the restored stores.

## Cost

A node with a dead drive reads one block of each other drive for each publication that it receives. A restart of all voters waits for one drive of one witness in each of two sites.
