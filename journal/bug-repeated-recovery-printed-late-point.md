# A repeated recovery printed a point after lost writes

## Found

By a model that tested the operator's tools on real processes.

## Symptom

A restoring node crashed, and `recover --confirm` was repeated. PUTs were lost that had been acknowledged up to 0.4 s before the printed recovery point. The second run also exited with 0, whatever gaps the first had met.

## Cause

The second run restores only the remaining ranges, and replaced the header's recovery point with theirs. The results of the first run were stored nowhere.

## Fix

Before it restores a range, a run stores the point of the checkpoints and `Header.may_have_log_gaps`. It replaces them with its own results only if no earlier run that awaits the release can have restored a range; otherwise it keeps the earlier point and the flag. A run that inherits the flag prints a warning, and exits with 2.

At first only surviving replicas showed that an earlier run had restored a range. A model that tested that fix lost all index stores again before the release: the next run
exited with 0 and printed a point up to 11 s after PUTs that the first had lost. A checkpoint of a recovered group now counts too. Without one, the log of that group follows a gap, at which the point stays.

Reading the log again would not give the first run's point, because more drives may answer by then. The point and the gaps of control are still printed only by the run that restores it.
The flag also stays set after a run that may have mixed two histories of the index (`TestRecoveryWarnsOfTrustedSurvivorsOfAFork`).

## Test

`TestRepeatedRecoveryIncludesThePointOfTheInterruptedRun`, `TestRepeatedRecoveryWarnsOfNoGapAfterACompleteRun`, `TestRecoveryAfterASecondLossIncludesThePointOfTheFirstRun`.

## Cost

After such an interruption, the printed point can be up to `checkpoint_period` too early, and the search for unindexed uploads starts there. The flag needs cluster version 5.
