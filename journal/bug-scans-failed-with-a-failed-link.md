# `audit` and `damaged` called readable objects unreadable while a link was down

## Found

By a model that tested the fixes of the operator's tools on real processes.

## Symptom

With one link between sites down, both commands exited with 1 and said that the objects of some key spans were unreadable. Every GET succeeded. The finished audit was discarded.

## Cause

The search for damaged extents failed if the survey of the index stores lacked a leader. That survey asks the stores directly, whereas reads are relayed around a failed link.
The audit inherited the check when it began to count undecodable extents.

## Fix

The audit, which has just read every range, omits the check. If the survey lacks a leader, `damaged` reads every range, and fails only if one does not answer.

## Test

`TestScansSucceedWithTheLeaderBehindAFailedLink`

## Cost

`damaged` surveys the index stores twice, and takes up to 15 s to fail for a range without a leader.
