# `permanent_witnesses` still needed an attestation

**This bug is open.** Two attempts at a fix each caused a worse bug, and both were reverted. Nothing is lost.

## Found
By a model that tested the index on real processes.

## Symptom
With the documented seven machines per site, the voters of two sites were killed, and those of one returned. The cluster waited for `attest`, which the setting promises to prevent.

## Cause
Seven machines form two cells, so six of them are voters. A read quorum was six of nine registers, and only three were on machines without a vote.

## First attempt: primary registers, 490812cd
If the registers on machines without a vote were no read quorum, they became *primary*. Every write quorum included one, normally the local one, so together they were a second read quorum. The model of the registers passed with that variant, and so did the original case on real processes.

| Rejected | Reason |
| --- | --- |
| A write quorum of seven | Every commit would cross to another site once more. |
| Only the three machines as witnesses | One of them down would end the proof that the other six registers give. |
| Forming fewer cells | The index would lose half of its capacity. |

A model that tested it killed the three machines without a vote. All nine voters ran, but every request got 503, where release 0.5.0 served: a store needs a write quorum to replace its registers. That had been accepted as a cost, wrongly, because three failed machines are likelier than the crash that the primaries cover.

## Second attempt: demotion, 3c2a2e5c
After 0.5 s without any primary, a store recorded that they were no read quorum. It continued without them once all but one of its voters had witnessed that record. No model covered this.

Another model then lost an acknowledged DELETE, in two of two runs on real processes. The index drives of four voters hung, and the primaries were cut off. The other five demoted them, and counted the four as informed, although those had the counter only in memory.
After a crash of all voters, one of the five was restored from a copy from before the demotion. The primaries proved it, and it formed a quorum with the four.

A third attempt must release the primaries only on counters that the voters have synced, although a voter's syncer is itself blocked at that time. It needs a model first.

## Test
`TestPermanentWitnessesNeedOneMachineWithoutAVotePerSite` is marked as an expected failure.
