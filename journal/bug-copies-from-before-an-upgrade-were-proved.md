# Index directories from before the upgrade to cluster version 7 served old rows

## Found

By a model that tested the operator's tools on real processes.

## Symptom

The nine index directories were copied at cluster version 6, and restored after writes at version 7. If their nodes started before the others, they served old rows with health `ok`, and the cluster version fell to 6.

## Cause

1. The copies named no asynchronous witness, so their survey was complete without any answer.
2. The restored map had version 6, at which a store asked no node. It therefore never learned of the counters later either.

## Fix

A store asks every node, whatever its map says. If it has named no witnesses, it waits for those that it would name, in two sites. A node of release 0.5.0 answers that it lacks the method, which counts, and is asked again.

At first those witnesses needed no drives, because a new cluster formats them only once its stores run. A model that tested the fix then combined the restore with [a late mount](bug-witness-without-drives-proved-a-restore.md), and got old rows until the mount. They now need their drives unless the map, or control's own rows, show that they have formatted none.

## Test

`TestRestoreFromBeforeAnUpgradeDeniesNoObject`. The original case on real processes now gets no answer from the restored stores.

## Cost

At cluster version 6 too, voters that all restart wait for a storage node in each of two sites. No object is readable with less.
