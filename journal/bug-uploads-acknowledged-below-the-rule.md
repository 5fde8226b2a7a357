# Uploads were acknowledged below the durability rule

## Found

By a model that tested the storage tier on real processes. Another had noted the two gaps of the completion while it read the code.

## Symptom

Control had recorded the loss of two shards of an upload, and the upload still got 200. Without a site and a drive, the object was unreadable. There were three ways:

| Request | Damage |
| --- | --- |
| A slow PUT | Bit rot in an extent that was still open |
| A completion | Any damage to a part that was under 2 s old |
| A completion | Files that the inventory had found absent, on machines that then stopped |

## Cause

The rule was written three times: twice for a PUT and once for a completion. Each copy had its own exemptions.
A PUT read a row only for an extent that its writer had left. A completion omitted recent parts, and took the locators from a replica that could lag behind a relocation.
It also trusted a missing slot without a damage report on an offline drive, because a seal during an outage lists the absent drives that way.

## Fix

Package `durability` has the one evaluation, for PUTs, parts, copies, undelete and completions. It counts no missing slot, except for the prefix that the writer has recorded as acknowledged.
That is the evidence of the guards and of repair. A record below the rule is [written again](bug-completion-refused-for-a-whole-outage.md).

- A completion always reads the rows, and takes its locators from a linearizable read. The peek only starts the read of the rows early.
- A PUT reads the row of every stripe that is over 100 ms old, whether its extent is open or not. Beyond ten reads a second, the commits of a gateway share a read for 100 ms.
- If control does not answer within a second, the drives verify the stripes instead: those of a completion, and those of a PUT that are over 2 s old.
- For an open extent with a loss, a completion asks the drives which of them have the stripe, because only the writer knows which slots it has skipped. It asks [once for each extent](bug-completion-copied-durable-parts.md).
- Repair now seals an open extent with recorded damage at once. It had waited up to ten minutes for the writer.

| Option | Result |
| --- | --- |
| Let the inventory add a damage report, and keep trusting the other missing slots | Rejected on paper. Damage in an open extent, a file that a recovery seal finds short, and every row of release 0.5.0 have no report either. |
| Announce damage in the cluster map, so that no commit calls control | Not built. It needs a new field and a rate limit, and the read of rows would remain for the affected uploads. |
| Always share a read for 100 ms | Built first. An existing test that records damage between two commits at one instant failed, so the reads are now shared only under load. |

A copy of a key onto itself still has no check: it stores no bytes, and its object was acknowledged before.

## Test

`TestPrepareCommitCountsDamageInAnOpenExtentAndLeavesIt`, `TestPrepareCommitAsksTheDrivesWhileControlIsSilent`, `TestCompletionRewritesARecentPartThatIsDamaged`, `TestCompletionRewritesAPartWithMissingSlots`,
`TestSlowPutRewritesADamagedRecord` and `TestDamagedOpenExtentIsRepairedBeforeItsWriterSealsIt`

The fix changed two existing tests, and a second reader found that both changes had lost coverage:

- `TestSlotsAreIntactUncertainOrLost` was deleted with the function that it tested, and nothing covered its replaced slots. `TestReplacedSlotsOfAnOpenExtentAreNotIntact`, `TestRebuildingSlotsAreIntactInALaterExtent`
  and `TestRebuiltSlotsAreIntactInASealedExtent` now do, on simulated drives. They passed without a change to the code.
- `TestPrepareCommitCountsDamageInASlotThatALaterStripeSkipped` moved from cluster version 5 to 6. The writer used to count a slot that it had skipped only after the stripe from its own memory.
  That now takes the acknowledged prefix in the row, which version 5 does not store, so there the slot counts as lost and the record is written again. The test now asserts the result at both versions.

## Cost

- A completion of recent parts loses its [single round trip](completion-latency.md). With 70 ms between sites it takes 151 to 163 ms beside control's leader and 232 to 248 ms elsewhere, like one of older parts. `TestCompletionTakesFewRoundTrips` had required 105 ms.
- A PUT whose first stripe is over 100 ms old at its commit waits for control. A PUT of one record makes no call. The added load on control was not measured.
- Damage that is recorded during the last 100 ms before a commit, or during the commit, is not seen. Without control, neither is damage on a drive that does not answer.
