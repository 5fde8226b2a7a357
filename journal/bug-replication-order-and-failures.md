# Five bugs of replication, and two bad defaults

Each was predicted from the code, and then shown by a test in virtual time that failed before its fix. None was shown on separate processes.

## A restoration had the wrong order after a metadata recovery

A copy carried the incarnation at the time of copying. With the versions 1, 2, 3 and a copied write that the recovery had lost, a scan copied
version 1 after the recovery, and then version 3 again. The restored order was 2, lost, 1, 3. A repair, an undelete or a new tag could do this at any
time after a recovery.

| Option | Result |
| --- | --- |
| A recovery raises the version counters to incarnation × 2⁴⁸ | Not built. It changes the recovery of every bucket for the sake of replicated ones. |
| Order by date | Not built. Dates do not follow the order of a key. |
| **A copy takes at most the incarnation of the copies of newer versions** | 1, 2, 3, lost, 4. It needs no request, because only the full comparison copies an old version. |

A copy that the source lacks counts as newer only if its date is later too, since a lost write can have a higher number than a later one.
An index that is rolled back under a false attestation reuses numbers within one incarnation. That is outside the promises, and not handled.

## A new verification dropped the failed keys

Each scan is a new job with an empty failure list, and one that an operator requests does not hold the recovery point. A refused version was then neither
at the target nor listed, until the new scan reached it, which can take days. Holding the recovery point would raise a finding during each verification, and
leave the last reported point wrong. Passing the list from scan to scan fails because scans replace each other before they store anything. Each follower
now adds its partition of the scan's failed keys to its own list before it reports a recovery point.

## One key with a lasting 5xx stopped its partition

No promise broke, but a ninth of the bucket had no new copies. The limit of six attempts for a 4xx would list keys during any overload. A 5xx or a timeout now lists its
key after 16 rounds, about two minutes. A round starts only if the target answers the check of its versioning, so an outage lists nothing.

## Late deletions

A proxy answered DELETE with 504, and forwarded it after the retries had ended.

- A late **delete marker** hid a version that was uploaded meanwhile. The request now has `If-Match`. That cannot tell apart two versions with one ETag, and S3 has
  no condition on a version ID, so this case is a known issue.
- A late **deletion of a version** removed the only copy of a version that `undelete` had restored. The deleter now copies a version again if its deletion had an
  unknown outcome. The first fix kept that fact only in memory, and failed after a restart of the gateway. A task now also counts each deletion that was due before
  its start as unknown. Copying every undeleted version again would be simpler, and double the target's space after a mass undelete.

## Defaults

- **A full cluster expired no segment.** Retention first writes an empty object, and an empty object writes a record so that `recover` can list it. Access to the space
  reserve was the first idea, and was not needed: empty objects of the system bucket now write no record. New events wait in the outboxes.
- **`rebuild_deadline` could be set at cluster version 5.** One table now has the versions of all four new settings.
