# An unreadable object and an unresolved write, found by 10,000 schedules

At `34c60c6`, 9,993 of 10,000 simulated schedules passed. `simulation.md` has the five that involve a failing
index disk. These are the other two. Neither recurs reliably from its seed (29595 passed 56 of 56 reruns), so
both were diagnosed from the logs.

## Seed 29595: five records unreadable

A stripe was valid in only five of the six slots that it needed. One site had been wiped and one drive rolled
back, which P1 covers. That leaves seven slots, or six if the write had skipped one.

My first guess was that the writer had acknowledged with two slots skipped. The state dump suggested
otherwise. The machine that held slot 9 had crashed for longer than `rebuild_delay`, so control had given the
slot to another drive. The former drive returned with its shard, and the sweep exists to copy such shards
back. But the rebalancer had meanwhile chosen that same drive as the destination of a move of the same slot.
The sweep ignored the files of a move's destination, in order not to delete them, and the move waited for an
extent that could not be decoded.

The sweep now restores from those files too, and still does not delete them.
`TestShardOfFormerDriveIsRestoredWhileItsSlotMovesBackThere` builds that state; it timed out before the change.
The dump does not list shard files, so that the shard was on the former drive in the failing run is inferred.

## Seed 24681: 500 in place of 503 during a site outage

A mutation went to a leader in the site that had just been cut off, so its outcome was unknown. The new leader
was at its write limit of 10 per second and refused every retry for 10 s. A refusal says nothing about the first
attempt, so the gateway had to answer 500.

Such a retry now says that it is ambiguous, and the range admits it against the next second's limit. A 500
remains possible, and is the only honest answer, if no leader decides the mutation within 10 s.
