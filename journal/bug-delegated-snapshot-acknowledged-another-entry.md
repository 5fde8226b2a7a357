# A deposed leader counted a delegated snapshot as an acknowledgment

## Found

A model that read the code of [delegated snapshots](voter-return-delay.md#who-sends-the-copy), before any release had them.

## Symptom

In virtual time, a leader asks a follower to send a snapshot to a lagging voter, and the request waits in the repair lane. A partition leaves the leader with three followers, which store a new write.
The other five elect a leader and commit another entry at that index. The delegate then answers, and the deposed leader acknowledges the write, which is lost.

It needs a request that is delayed for a whole election, and an answer that overtakes every message of the new term. It was not shown on real processes.

## Cause

The leader passes the index of a finished snapshot to Raft as the recipient's acknowledgment. Its own snapshots end at an entry that it has applied.
A delegate's can end at an entry of a later term, and the answer has no term. Raft took it for the leader's own entry at that index, and counted a fifth voter.

## Fix

The leader passes at most its own commit index, up to which all logs agree. Comparing the term and the digest of the position would work too, but gains nothing:
the next append finds the recipient's real position.

## Test

`TestDeposedLeaderCommitsNothingWithADelegatedSnapshot`.

## Cost

None.
