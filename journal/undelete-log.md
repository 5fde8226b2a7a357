# Undelete reads deleted values from the log

**Decision.** A range sets a version's row to its last value just before it deletes the row, so the log alone has what
undelete needs. A recovery first makes its surviving replicas write their buffered changes to the log.

## Problem

Undelete replayed the log over a checkpoint from before the first deletion. That failed in three ways:

- A new cluster has no such checkpoint. The command only reported a gap, and the simulation waited 6 s to avoid the case.
- A row that was written in a gap of the log had no value, so its deletion was ignored at any later time.
- A recovery from surviving replicas kept their last changes, but dropped their buffers. In seeds 82 and 151, `attest --accept-data-loss`
  followed a deletion by under 2 s, and the object did not return. The command reported a gap, but it did so after every recovery,
  and the simulation ignored reported gaps.

## Options

Only the chosen one was built.

| Option | Result |
| --- | --- |
| A checkpoint at the initial position of each incarnation | The restoring node would write every row twice, and no second site could agree with it. Rows from a gap stay lost. |
| Refuse deletions until the first checkpoint | Minutes of errors after a large recovery |
| The observer reads the old value when it logs a batch | The log would depend on where batches end, so the replicas' change digests would differ. |
| **The state machine writes the old value** | No new format: the readers of 0.3.0 see a write and a deletion. An unconditional DELETE now reads its row on all nine replicas, not only on the leader, and logs it. |
| A link from the old incarnation to the new one | A second recovery would follow it, although the restored rows can differ from the old log. Only undelete treats the boundary as continuous. |
| The new group inherits the survivor's buffer | Records of two incarnations would share a store. One call to the survivor reuses the leader's code instead. |

If no placement group accepts writes for 20 s, the recovery warns and continues, because reads matter more than those deletions.
At first only `recover` said so, and `undelete` missed them silently, because it treats the boundary as continuous. The header now records the time, and `undelete`
reports a gap from `--time` until then, for all keys. A list of spans would be exact, but unbounded; a mark in the next incarnation's links is absent while the log still stalls.

Two more cases missed a deletion without a gap:

| Case | Detection | Rejected |
| --- | --- | --- |
| The log is stalled | `undelete` surveys the leaders' buffers, and waits for up to 10 s | The time of the last link: an idle group writes one per minute |
| A recovery at cluster version 4 | No link or checkpoint of version 5 precedes the incarnation | The header's field, which 0.3.0 lacks. Links alone: all those of an idle range can expire (seeds 703 and 1087). |

Checkpoints still supply the values that a log of 0.3.0 lacks. Changes since `--time` are replayed even if the checkpoint has them,
because its marker can commit long after its recorded start.

## No checkpoint is newer than the log

In seeds 703, 1087 and 1953, undelete missed a deletion from the last 0.4 s before the recovery point. A checkpoint can be finished within one
interval of the log, and a recovery from it keeps deletions that the log never receives. A test that deletes objects until a checkpoint appears lost 5 or 6 of them.

| Option | Result |
| --- | --- |
| The manifest names its last unarchived change (`b4e496f`) | The gap was reported, but the objects were lost. |
| A recovery ignores such a checkpoint | The retention would have to read the log too. Not built. |
| The checkpoint waits for the next write of the log | Up to 2 s for each batch of 16 groups. Not built. |
| The log is written while the rows are | A stalled log would add a checkpoint's rows at each attempt, and none could expire. Not built. |
| **After its marker, the checkpoint starts a write of the log and waits for it** | One more stripe per batch, and only if a group has unarchived changes |

After an overflow, the checkpoint waits for the link that shows the gap. This also applies to control.
A link's time is taken before the agreement, and the buffer can overflow in between. The reported gap then ended before its last change.
Such a link now has no time, and the gap ends at the next one that has.

With a round trip of 70 ms (three runs of seed 239), the wait was under 0.1 s for 1,306 of 1,769 checkpoints, mostly 0.3 to 0.6 s for the others, and 6 s at most.
A checkpoint is repeated if its range has a gap and splits during the wait, because the parent's links omit the child's keys.

Control's survivors cannot write their changes to the log, because no extent can be allocated without control. A bucket that was created and deleted within
those changes was therefore missed, without a gap, once the map had dropped its tombstone. Control now writes a bucket's row again before it drops it.
A bucket is still missed if that drop, which takes at least 100 later deletions or revocations, is among the same unarchived changes.

## Cost

`BenchmarkDeletes`, in µs of CPU per DELETE for nine replicas and the clients. The runs alternated on a shared machine with a load average above 30.
PUTs do the same work as before.

| DELETE | Runs |
| --- | --- |
| Only the leader reads the row | 151, 174, 216 |
| Every replica reads and writes it | 312, 313, 352 |

The deleted value now reaches the change log without a write to the memtable. A filter of the batch's written keys lets the read avoid an indexed batch, and followers do not decode the row.
`test/measure operations -site-rtt 0 -run DeleteObjects` on 14 cores and tmpfs, in three alternating runs:

| | Requests per second | Server CPU per request, ms |
| --- | --- | --- |
| 0.3.0 | 119; 131; 146 | 56; 48; 44 |
| Before | 63; 70; 66 | 162; 144; 156 |
| After | 78; 74; 74 | 120; 122; 120 |

**Most of the regression remains.** The nine lookups are a fifth of the profile, and every replica stores the value until it is archived. A value from the leader alone would be one replica's word.
Omitting the value while the log is complete would need replicated knowledge of its gaps. Neither was built.
