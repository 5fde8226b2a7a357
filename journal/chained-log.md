# Chain the change log by digests

## Problem

Voters that are restored from copies repeat positions. Release 0.4.0 separated the histories afterwards with six rules on terms, times and extent IDs. Each change of those rules was followed by a new bug, and
[473 of 107,885 generated forks](bug-fork-rules-guessed-from-positions.md) stayed ambiguous, in which case `recover` mixed the histories and warned. A link listed nine terms, so more terms that logged nothing hid its ancestry.

## Design

Replicas already compute a hash chain over the entries that change rows. Terms without changes do not extend it, and splits and snapshots continue it. The log now stores it, and a reader uses the ancestors of one head.

| Question | Options | Choice |
| --- | --- | --- |
| Which digests are stored? | Those at the ends of a link, as first planned, or one per entry. | Per entry, about 20 bytes. A new leader repeats links with other batch boundaries, so a link can end inside another. With the ends alone, each such election looks like a fork. |
| Where does a link's first digest come from? | The coverage that voters exchange, or the writer's own batch. | The batch. A restored follower can hold the coverage of entries that it never had, and would join two histories. |
| Who selects among heads? | The newest leader, with a list afterwards, or the operator, before anything is restored. | The operator. Both histories have acknowledged writes, a recovery is final, and the "newest" rule had needed an exception for [idle copies](bug-recovery-preferred-idle-copies.md). `undelete` asks the running leaders. |
| How is a head named? | By digest or by time. | By time. One restore forks every range of a cell, and different nodes restore them. |
| Does a gap stop the chain? | Refuse always, or cross it if no second history is visible. | Cross it with the existing warning. Refusing would discard everything after one undecodable stripe. A fork inside a gap whose other history ends there too stays invisible. |
| What does a recovered group start from? | Zero until its first checkpoint, or the digest of the recovered head. | The head. The choice is then in the log, so `undelete` and a second recovery need no rule to repeat it. |
| What is gated? | All digests, or only that of a manifest. | The manifest's. Links have digests at version 5 too, which 0.4.0 ignores, so no leader with a stale map or an old buffer can break the chain after such a checkpoint. |

The digests of all entries can exceed memory. Consecutive links of a leadership form a run, only the ends of runs stay in memory, and one scan of the scratch database finds them inside other runs.

Clocks remain in three places, none of which can mix rows. They label the heads. They show a rollback after which nothing has changed, which only adds a head to the list. And they keep a lower position from counting as earlier across a gap.

Reading the code for the second question showed a bug of 0.4.0: a follower stored coverage ahead of its applied entries, so its restored copy dropped new changes at those positions as archived. A store now limits its notes when it opens.

## What the model found

`TestGeneratedLogsRecoverOneHistory` generates writes, elections, series of 20 unlogged terms, splits, moves, restarts, checkpoints, snapshots, up to three restores, overflows and lost change sets. It runs the real reader
without a choice and with each listed one, and compares the rows. It rejected nine versions, all of which had passed the earlier seeds:

| Seed | Error |
| --- | --- |
| 243, 6942 | A leadership had one start time on both sides of a gap, so `latest` could select the state before it. A first repair ordered its runs afterwards, and tied. A run now starts at its first link. |
| 646 | A rolled-back state stayed a head although its history had continued, and a later checkpoint made it the latest. |
| 2134 | A cut before a batch that starts ahead of its link was reported as a gap. |
| 13701 | A checkpoint of a shared state, written by the other history at a higher position, hid the changes after a gap. |
| 28158, 54831 | A tree counted from the highest position at which its root state was seen, or from a link whose first batch began earlier, so a piece of the other history fitted before it, and was mixed in without a warning. |
| 62715 | A link that ended with entries without changes covered a gap that the path had crossed, so there was no warning. The path now limits the links. |
| 71796 | Between two gaps of one history, a new leader that logged older changes counted as a fork. Its election no longer dates those changes. |

The model missed a tenth defect, which simulation seed 12 showed after many moves. A snapshot can bring batches ahead of its rows, so the next batch of the same link repeats entries. A digest then became its own parent,
and `recover` refused a log with one history. With such batches, the model fails at its seed 32 with the same message, and passes 3,000 logs after the fix.

The version before that fix passes 120,000 logs without such batches. Of the 75,526 with a restore, 53,549 need a choice, and the others give the served history without one.
`-chain-seeds` and `-first-chain-seed` select the logs. The model has no survivors, incarnations, expired extents or clock steps; `test/correctness/recovery/recovery_fork_test.go` covers the first two.

On 21 real processes, all index stores were restored from copies and served. `recover` listed both histories, and every key had the expected bytes after selecting the first one, and after selecting the last one
in a cluster that was upgraded from 0.4.0. A fork that 0.4.0 had written was recovered by the legacy rules. The index nodes needed to have no data drives, which otherwise witness the restore.

## A clock that is behind the log

The first version replaced each time that was over a minute after the clock of the command by zero, because a reset of the cluster time leaves such times in the log. So does a command whose clock is behind, or a cluster time that is still ahead.
A leader that was elected in that interval then seemed to have ended before its predecessor was elected, which is the sign of a rollback. `recover` listed two histories although there was one, and offered the older state as `latest`.

On nine real processes whose time was five minutes ahead, with one change of leader, `--history latest` lost all ten PUTs of that leader and exited with 0: the time of their write was zero too, which suppressed the warning. Release 0.4.0 recovered them.

| Option | Result |
| --- | --- |
| Compare with the cluster time | Control may be lost, and its recovery can set the time minutes back. |
| Discard no time | A reset would then look like a rollback. |
| A future time never proves that a run has ended, or that another has followed it | Chosen. A rollback without later changes is then not listed, and the recovery keeps every write. |

A head with only future times is named by them, and `latest` selects none, because the order is unknown. `TestClockOfTheCommandCausesNoFork` runs the model with every position of that clock.
One case still added a head [until release 0.6.0](bug-time-reset-gave-a-false-fork.md): two elections around a reset, a log that ends before the undone time, and a recovery after that time.

## What stays for one release

`internal/recovery/legacy_*.go` reads the log after checkpoints without digests, and leaders still list their terms for it. The upgrade requests checkpoints, but `undelete` needs the old ones for a quarantine period.
