# A witness whose drives were mounted late hid a restore

## Found

By a model that tested the asynchronous witnesses on real processes.

## Symptom

All nodes stopped, the nine index directories were restored, and the data drives appeared 8 s after their nodes had started. Old rows were served with health `ok`, and the restored stores then overwrote the witness files.

## Cause

A witness took a directory that it could not read for a drive without a record, and read its drives only once. The store counted that empty answer, and never asked again.

## Fix

A directory counts only if it has a record or a superblock. Until the witness has read all its drives, it reads them before each answer and each write, and the store keeps asking it. The answer counts towards the two sites only if most drives were read.

| Rejected | Reason |
| --- | --- |
| Require all drives | Three dead drives in each of two sites would stop a restart. |
| Apply the rule to every storage node | A new cluster formats its drives only once control runs. A store therefore names only witnesses that have registered a drive. |

## Test

`TestWitnessesWithoutTheirDrivesProveNoStore`. The original case on real processes now gets no answer from the restored stores.

## Cost

A node with a dead drive reads one block of each other drive for each publication that it receives. A restart of all voters waits for most drives of one witness in each of two sites.
