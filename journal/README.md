# Journal

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix with any failed attempts, its test and its cost.
The README lists those that are still [open](../README.md#known-issues).

- [Certificates and the root key were refused with a byte order mark](bug-byte-order-mark-in-security-files.md)
- [A retried read reused its segments, and the gateway crashed](bug-retried-read-reused-its-segments.md)
- [A restored copy of an abandoned store forgot its rollback](bug-abandoned-copy-forgot-its-rollback.md)
- [A deposed leader counted a delegated snapshot as an acknowledgment](bug-delegated-snapshot-acknowledged-another-entry.md)
- [A download that the gateway aborted was not logged](bug-aborted-slow-download-was-not-logged.md)
- [A drive directory that was briefly absent under writes stayed failed](bug-absent-directory-stays-failed.md)
- [`attest --accept-data-loss` made the last nodes discard their stores](bug-accepted-loss-discarded-last-stores.md)
- [An accepted loss stopped the cluster, and found no store to restore on](bug-accepted-loss-finds-no-store.md)
- [A recovery from old copies lost objects that a drain had moved](bug-accepted-loss-forgot-moved-slots.md)
- [An accepted loss also lost the objects that were repacked since the copies](bug-accepted-loss-loses-repacked-objects.md)
- [An accepted loss of data reissued IDs](bug-accepted-loss-starts-no-incarnation.md)
- [Access keys within their limits stopped every node from starting](bug-access-keys-exceeded-map.md)
- [The admin listener had no limit on connections or on the time for a body](bug-admin-listener-had-no-limits.md)
- [`tristore admin` sent its secret key to a removed node](bug-admin-secret-reaches-removed-node.md)
- [Abandoned reads stayed in the queues of the drives](bug-abandoned-reads-stayed-queued.md)
- [A power loss after a kill left a store without its marker](bug-power-loss-after-kill-lost-the-marker.md)
- [A constant commit latency was taken for an overload](bug-constant-commit-latency-was-an-overload.md)
- [The overload of a distant range did not end](bug-overload-of-a-distant-range-did-not-end.md)
- [Planned transfers delayed a failover](bug-planned-transfers-delayed-a-failover.md)
- [Simultaneous campaigns split the votes](bug-simultaneous-campaigns-split-the-votes.md)
- [An overloaded leader reopened its burst window](bug-overload-reopened-the-burst-window.md)
- [The API tests failed when the machine was starved of CPU](bug-api-tests-failed-on-a-starved-machine.md)
- [The audit was silent about extents that have a row but no files](bug-audit-silent-about-undecodable-extents.md)
- [The periodic audit skipped the ranges of an unreachable cell](bug-audit-skipped-an-unreachable-cell.md)
- [`tristore bench` ignored the wrong answers of its preload](bug-bench-ignored-wrong-answers-in-its-preload.md)
- [A blocked log kept nodes on a deposed control leader](bug-blocked-log-keeps-deposed-leader.md)
- [Bucket configurations exceeded a small `memory_limit`](bug-bucket-configurations-exceeded-memory-limit.md)
- [DeleteBucket dropped all uploads of a range in one command](bug-bucket-deletion-drops-uploads-at-once.md)
- [A command that was damaged in its leader reached all replicas](bug-damaged-command-reached-all-replicas.md)
- [`admin buckets` omitted delete markers](bug-bucket-usage-omits-delete-markers.md)
- [A bulk deletion overflowed the buffer of the change log](bug-bulk-deletion-overflowed-change-buffer.md)
- [Concurrent DeleteObjects requests exceeded memory_limit](bug-bulk-deletions-exceed-memory.md)
- [The change log exhausted the reserve of a full cluster, which then freed no space](bug-change-log-exhausted-the-reserve.md)
- [A range move dropped changes from the log](bug-change-log-gap-after-move.md)
- [A restart of all replicas left a gap in the change log](bug-change-log-gap-after-restart.md)
- [The change log of a leader without control stopped](bug-change-log-stops-without-control.md)
- [`check --outage` reported the deliberate disconnections of `bench --phones`](bug-checker-counted-deliberate-disconnections.md)
- [A read-back from another host hid stale reads](bug-checker-used-the-read-back-clock.md)
- [The checkpoint of a diverged leader outlived its repair](bug-checkpoint-of-diverged-leader.md)
- [Checkpoints of hundreds of ranges make a very short erasure period overdue](bug-checkpoints-of-many-ranges-delay-erasure.md)
- [Five voters that never restarted could not serve a child range](bug-child-of-skipped-split-is-unconfirmed.md)
- [A brief step of the clocks expired objects and ended quarantines](bug-clock-steps-expired-objects.md)
- [A node died when the reader of its log exited](bug-closed-log-ends-node.md)
- [Collection was quadratic in one key's versions](bug-collection-is-quadratic-in-versions.md)
- [A lifecycle configuration was refused, and then ran](bug-committed-configuration-was-reported-as-refused.md)
- [A completed erasure becomes incomplete again](bug-completed-erasure-becomes-incomplete.md)
- [A multipart upload was completed below the durability rule](bug-completion-ignored-lost-shards.md)
- [A correct completion got InvalidPart](bug-completion-refuses-resent-part.md)
- [Concurrent creations exceeded the limit of access keys](bug-concurrent-creations-exceeded-the-key-limit.md)
- [A container formatted the mount point of an unmounted drive](bug-container-formatted-unmounted-drive.md)
- [Stores that were restored from copies of their files served deleted objects](bug-copied-files-were-proved.md)
- [A copy named a source version that it had not copied](bug-copy-named-wrong-source-version.md)
- [A copy to a hot key reported its provisional time](bug-copy-of-a-hot-key-reported-its-provisional-time.md)
- [After a change of leader, a copy reported a time that its object did not have](bug-copy-reports-wrong-last-modified.md)
- [A drive that corrupted every block kept its slots](bug-corrupting-drive-is-never-failed.md)
- [A gateway that was cut off from control accepted revoked keys](bug-cut-off-gateway-kept-revoked-keys.md)
- [Damage that was reported during a rebuild was forgotten](bug-damage-during-rebuild.md)
- [`damaged` listed readable objects](bug-damaged-listed-readable-objects.md)
- [`damaged` omitted an extent that had lost every shard](bug-damaged-omitted-extent-without-shards.md)
- [`damaged` named the key instead of the lost version](bug-damaged-omitted-version.md)
- [The dashboard showed misleading values](bug-dashboard-showed-misleading-values.md)
- [A data drive that was mounted as the index directory received both stores](bug-data-drive-used-as-index-directory.md)
- [Health reported `DATA_UNRECOVERABLE` although no object was lost](bug-data-unrecoverable-without-a-loss.md)
- [A lifecycle rule with a date followed clocks that stayed wrong](bug-date-rule-followed-wrong-clocks.md)
- [A delayed PUT kept the Last-Modified of the object that it replaced](bug-delayed-put-keeps-last-modified.md)
- [One key with a control character fails a whole DeleteObjects](bug-delete-objects-control-characters.md)
- [A leader without the cluster time dated deletions by its own clock](bug-deletion-dated-by-local-clock.md)
- [`dev --set` failed if the first node lacked the control role](bug-dev-settings-sent-to-any-node.md)
- [`tristore dev` formed no cluster beside an existing root key](bug-dev-waited-for-a-creation-permit.md)
- [A running node kept a drained drive from being unmounted](bug-drained-drive-cannot-be-unmounted.md)
- [A transient failure cancelled a drive's drain](bug-drive-failure-cancelled-drain.md)
- [A dry run of undelete listed several null versions of a key](bug-dry-run-listed-two-null-versions.md)
- [An early release made a recovery deny its loss](bug-early-release-hides-loss.md)
- [An empty cluster formed on the bare mount points of all drives](bug-empty-cluster-formed-on-bare-mount-points.md)
- [An empty or malformed value was taken for an absent one](bug-empty-value-taken-for-absent.md)
- [An erasure was complete while blocks beyond a seal held a deleted object](bug-erasure-left-blocks-beyond-a-seal.md)
- [An erasure was complete while deleted keys remained in the change log](bug-erasure-misses-late-change-log.md)
- [An erasure misses the rows of a bucket that control has lost](bug-erasure-misses-lost-bucket.md)
- [An erasure was reported complete while a drive held the object](bug-erasure-misses-moved-file.md)
- [An erasure missed the scratch database of an interrupted recovery](bug-erasure-misses-recovery-scratch.md)
- [A replica served the rows of an exchanged table](bug-exchanged-table-was-served.md)
- [Other gateways compute `x-amz-expiration` from the previous rules](bug-expiration-header-is-stale.md)
- [A gateway without cluster time served an expired presigned URL](bug-expired-url-was-served-without-cluster-time.md)
- [Expiry continued while deletions were suspended](bug-expiry-ignores-suspension.md)
- [Repair listed all its extents under one timeout](bug-extent-listing-under-one-timeout.md)
- [A failed store left its log extent open](bug-failed-store-left-its-log-open.md)
- [A store that failed at the start of a snapshot was never reopened](bug-failed-store-never-closed.md)
- [An I/O error during the first start after 0.1.0 occupied a core](bug-first-start-repeats-a-flush.md)
- [`recover` guessed the served history from log positions](bug-fork-rules-guessed-from-positions.md)
- [`${filename}` kept a Windows path](bug-form-kept-a-windows-path.md)
- [A form's second file and three digests were ignored](bug-form-values-ignored.md)
- [After a short overload, a gateway kept refusing forms](bug-forms-stay-refused.md)
- [A follower with a full index drive exhausted its reserve beside an idle spare](bug-full-index-follower-exhausts-reserve.md)
- [One full spare blocked the replacement of voters in every site](bug-full-spare-blocks-replacements.md)
- [A group that had lost seven drives was never reassigned](bug-group-with-removed-drives-is-never-reassigned.md)
- [The guards ignored an extent with many damaged slots](bug-guards-ignored-damaged-extent.md)
- [Health and `safe-to-stop` ignored a failed link](bug-guards-ignored-failed-link.md)
- [`safe-to-stop` ignored full index drives](bug-guards-ignored-full-index.md)
- [The guards counted slow drives as writable](bug-guards-ignored-slow-drives.md)
- [Slots moved to a node whose stop was approved](bug-moves-voided-an-approved-stop.md)
- [Concurrent maintenance requests handed a vote back and forth](bug-maintenance-requests-exchanged-votes.md)
- [HAProxy answered requests for the key _ready](bug-haproxy-answers-key-ready.md)
- [Behind HAProxy, a steady slow download was cut](bug-haproxy-cuts-slow-download.md)
- [Behind HAProxy, a refused PUT failed the next one](bug-haproxy-early-response.md)
- [Health briefly lost three voters behind a failed link](bug-health-dropped-voters-that-probe.md)
- [Health was critical after a site had returned](bug-health-was-critical-after-a-site-returned.md)
- [A resumed audit hid dangling entries](bug-resumed-audit-hid-dangling-entries.md)
- [Undelete took a restored version for the object of its time](bug-undelete-took-a-restored-version-for-the-original.md)
- [Health hid a stalled change log while control was unavailable](bug-health-hid-stalled-log-without-control.md)
- [Health reports an outage for leaders behind a failed link](bug-health-misses-leaders-behind-a-failed-link.md)
- [A cluster that was created with `hold_cluster_version` wrote no recovery point](bug-held-version-disables-recovery-points.md)
- [A running gateway encrypted new objects under a lost master key](bug-gateway-encrypted-under-a-lost-key.md)
- [One hung drive blocked the rollback check, and every PUT](bug-hung-drive-blocks-rollback-check.md)
- [A hung drive hid all drives of its node from a recovery](bug-hung-drive-hid-its-node-from-recovery.md)
- [A hung index drive blocked the start of its node](bug-hung-index-drive-blocks-start.md)
- [A hung index drive was never replaced](bug-hung-index-drive-keeps-its-votes.md)
- [A drive whose reads hung kept its slots while PUTs continued](bug-hung-reads-never-failed-drive.md)
- [A drive with hung writes blocked the rebuild of other drives](bug-hung-writes-block-repair.md)
- [A recovery over idle copies discarded writes of a cell without a fork](bug-idle-copies-discarded-another-cell.md)
- [One partly partitioned gateway stopped collection in the whole cluster](bug-idle-gateway-stops-collection.md)
- [`init` overwrote the only `ca.key`](bug-init-replaced-authority-key.md)
- [Health did not show the fence of an interrupted recovery](bug-interrupted-recovery-had-no-finding.md)
- [A killed node lost its last log lines](bug-killed-node-lost-log-lines.md)
- [A large map never reaches a node on a slow link](bug-large-map-never-arrives-on-a-slow-link.md)
- [Changes of large rows overflowed the buffer of the change log](bug-large-rows-overflowed-change-buffer.md)
- [Large uploads on a narrow link fail a gateway's small requests](bug-large-uploads-fail-small-requests.md)
- [A late append reported intact shard files as damaged](bug-late-append-reported-damage.md)
- [Several answers differed from Amazon's in misleading ways](bug-lesser-s3-differences.md)
- [OpenTofu timed out applying a lifecycle rule](bug-lifecycle-not-returned-as-sent.md)
- [The lifecycle fault test expected expiry after steps of the cluster time](bug-lifecycle-test-counted-steps.md)
- [A current version was listed with an earlier time than a noncurrent one](bug-listed-time-decreases.md)
- [A listing across many ranges never succeeded](bug-listing-across-many-ranges-times-out.md)
- [Each request during DeleteBucket visited every range](bug-requests-during-bucket-deletion-visit-every-range.md)
- [The log reported unrecoverable records although no object was lost](bug-log-reported-unreferenced-stripes-as-unrecoverable.md)
- [A long copy was stored, but reported InternalError](bug-long-copy-stored-with-error.md)
- [The list of lost uploads omitted empty objects and lost completions](bug-lost-completions-are-not-listed.md)
- [A diverged replica served for another period if its verdict was lost](bug-lost-consistency-verdict.md)
- [An open extent that had lost all its drives was sealed as empty](bug-lost-open-extent-is-sealed-as-empty.md)
- [A gateway whose registration was lost accepted a revoked key](bug-lost-registration-keeps-revoked-key.md)
- [One undecodable stripe delayed the repair of its extent's other stripes](bug-lost-stripe-delayed-repair.md)
- [One lost stripe ended the repair of a quarantined extent](bug-lost-stripe-ended-repair-of-quarantined-extent.md)
- [Maintenance deferred the rebuild of a replaced drive](bug-maintenance-deferred-replaced-drive.md)
- [Many dangling keys made every recovery fail](bug-many-dangling-keys-blocked-recovery.md)
- [A minority with other replica IDs was never contradicted](bug-minority-was-never-contradicted.md)
- [A secret in the position of an access key ID reached the trace and the logs](bug-misplaced-secret-logged.md)
- [A missing node name was reported as an error of `rack`](bug-missing-node-name-was-blamed-on-rack.md)
- [A new administrator's key got 401](bug-new-administrator-key-refused.md)
- [With the documented settings, nginx cut large downloads and delayed uploads](bug-nginx-buffering-breaks-transfers.md)
- [With the documented settings, nginx could not return a stored object](bug-nginx-cannot-return-object.md)
- [With the documented settings, nginx repeated writes](bug-nginx-repeats-writes.md)
- [Ordinary requests and the example deployment failed in small ways](bug-client-and-deployment-defaults.md)
- [nginx withheld the early response of a long copy](bug-nginx-withheld-copy-keepalive.md)
- [Each overwrite in a suspended bucket restarted a noncurrent version's age](bug-noncurrent-age-restarts.md)
- [A 304 ignored the `response-*` overrides](bug-not-modified-ignored-overrides.md)
- [During an upgrade, a self-copy of the null version undid a deletion](bug-null-self-copy-undoes-deletion.md)
- [Deleting the null version hid the current one](bug-null-version-deletion-hides-current.md)
- [The admin command of 0.3.0 left a recovery unfinished](bug-old-admin-command-left-recovery-unfinished.md)
- [A recovery point older than the quarantine refers to deleted extents](bug-old-recovery-point-refers-to-deleted-extents.md)
- [Old index drives served the abandoned history](bug-old-stores-serve-after-recovery.md)
- [One DeleteObjects overflowed a small buffer of the change log](bug-one-deletion-request-overflowed-change-buffer.md)
- [Only one gateway retried an incomplete bucket configuration](bug-one-gateway-retried-configuration.md)
- [A recovery took one missing file for a deleted extent](bug-one-missing-file-counts-as-deletion.md)
- [Overlapping rules left due versions for the next day](bug-overlapping-rules-skipped-versions.md)
- [An overload did not end for a client with bursts](bug-overload-never-ended-for-bursts.md)
- [Reads that overload the drives time out instead of getting `SlowDown`](bug-overloaded-reads-time-out.md)
- [Partial copies filled the reserve of a full cluster](bug-partial-copies-fill-reserve.md)
- [A maintainer behind a failed link kept its groups](bug-partitioned-maintainer.md)
- [A paused gateway reported that the client was too slow](bug-paused-gateway-blamed-the-client.md)
- [One paused node blocked the changes of `tristore admin`](bug-paused-node-blocks-admin-changes.md)
- [`max_concurrent_moves=0` paused no running move, and did pause rebuilds](bug-paused-moves-kept-copying.md)
- [Paused packing stopped compaction on nearly full drives](bug-paused-packing-stops-compaction.md)
- [A pre-split moved a range to a cell that balancing would refuse](bug-presplit-moved-range-to-unfit-cell.md)
- [Both proxies cut downloads near the documented minimum rate](bug-proxies-cut-slowest-downloads.md)
- [A PUT during a recovery of control was lost](bug-put-during-control-recovery.md)
- [Quarantined extents were not rebuilt](bug-quarantined-extent-is-not-rebuilt.md)
- [Groups kept two slots in one rack after a rack had returned](bug-rack-spread-was-not-restored.md)
- [Repair stayed stopped after its rate was raised](bug-raised-rate-is-ignored.md)
- [A gateway that had just become ready refused reads](bug-read-refused-after-partition.md)
- [Replication misordered a restoration, dropped failed keys, and applied late deletions](bug-replication-order-and-failures.md)
- [A read of a hot key returned a provisional time](bug-read-of-a-hot-key-returned-a-provisional-time.md)
- [Idle read-only drives counted as working](bug-read-only-drives-counted-as-working.md)
- [GETs delayed the rebuild of an extent with many damaged slots](bug-reads-delayed-rebuild.md)
- [Reads kept a range dated in the future after a correction](bug-reads-kept-the-time-floor-ahead.md)
- [A stalled search of the index delayed the end of quarantines](bug-stalled-search-delayed-deletion.md)
- [Rebalancing filled a site that was 60% full](bug-rebalancing-filled-a-site.md)
- [Rebalancing oscillated on drives with few extents](bug-rebalancing-oscillates.md)
- [The simulation's timeout for redundancy also timed rebalancing](bug-simulation-timed-rebalancing.md)
- [A restored undecodable extent waited for the pause between searches](bug-restored-extent-waited-for-the-search-pause.md)
- [A recovery refused correct survivors after gaps in the log](bug-recovery-refuses-survivors-after-gaps.md)
- [A slot whose drive filled during its rebuild was not reassigned](bug-rebuild-stays-on-full-drive.md)
- [A recovery copied one survivor's wrong row](bug-recovery-copies-diverged-survivor.md)
- [A recovery dropped a history whose voters had returned](bug-recovery-dropped-a-resumed-history.md)
- [A recovery of control hid that a bucket is versioned](bug-recovery-hides-versioning.md)
- [A partial recovery left a half-deleted bucket](bug-recovery-leaves-half-deleted-bucket.md)
- [A recovery moved a version to another one's bytes, whose seed matched by chance](bug-recovery-matched-a-seed-by-chance.md)
- [A recovery missed the copies that the collector had moved out of an undecodable extent](bug-recovery-missed-evacuated-records.md)
- [A recovery moved a row to other bytes with its version ID](bug-recovery-moved-row-to-other-bytes.md)
- [The output of `recover` hid or misdated losses](bug-recovery-output-hides-losses.md)
- [A recovery preferred copies that had only started](bug-recovery-preferred-idle-copies.md)
- [A recovery preferred the log of a discarded history](bug-recovery-prefers-discarded-history.md)
- [A recovery was refused without the largest site](bug-recovery-refused-without-largest-site.md)
- [A recovery replaced voters that were only stopped](bug-recovery-replaces-stopped-voters.md)
- [A recovery restored a deleted recovery extent as sealed](bug-recovery-restores-deleted-recovery-extent.md)
- [A recovery took undecodable stripes for the end of the log](bug-recovery-skips-undecodable-log.md)
- [A recovery undid an acknowledged revocation](bug-recovery-undoes-revocation.md)
- [Refused change requests were not logged](bug-refused-change-not-logged.md)
- [Behind HAProxy, a PUT with an oversized head failed the next one](bug-refused-head-failed-the-next-request.md)
- [A refused recovery counted as an interrupted one](bug-refused-recovery-counted-as-interrupted.md)
- [A refused recovery left the data drives fenced](bug-refused-recovery-leaves-drives-fenced.md)
- [A refused upload from a slow client is reset](bug-refused-slow-upload-reset.md)
- [A release or DeleteBucket could overtake the reconciliation of buckets](bug-release-preceded-bucket-reconciliation.md)
- [The release of a recovery dropped the fence of old stores](bug-release-truncates-recovered-spans.md)
- [The removal of the serving node succeeded, and reported a failure](bug-removal-of-the-serving-node-reported-failure.md)
- [`remove` approved a node whose slot had one damaged block](bug-remove-ignored-marked-slot.md)
- [A removed replica never retired if its peers had new stores](bug-removed-replica-never-retires.md)
- [A renamed site put new nodes into the wrong sites](bug-renamed-site.md)
- [Reports stated unknown or stale values as facts](bug-reports-stated-unknown-values.md)
- [Status stated a lower bound as a fact](bug-status-stated-a-lower-bound-as-fact.md)
- [The repacker relocated records into an output with recorded damage](bug-repacker-ignored-recorded-damage.md)
- [The progress of a repair moved only when an extent completed](bug-repair-progress-counts-whole-extents.md)
- [Repeated headers took a gateway past memory_limit](bug-repeated-headers-exceed-memory.md)
- [A repeated recovery printed a point after lost writes](bug-repeated-recovery-printed-late-point.md)
- [A repeated recovery of control reused its incarnation](bug-repeated-recovery-reuses-incarnation.md)
- [A test delivered a response from after its power loss](bug-response-after-simulated-power-loss.md)
- [A restart soon after an accepted loss stopped the cluster](bug-restart-after-accepted-loss.md)
- [A restart during an accepted loss made the recovery discard stores](bug-restart-during-accepted-loss.md)
- [A restart with a new root key could leave the checkpoint under the previous one](bug-restart-kept-the-previous-root-key.md)
- [A restart with clocks that were behind revived URLs and repeated Last-Modified](bug-restart-stepped-the-time-back.md)
- [A restarted control leader accepted the steps of wall clocks](bug-restarted-leader-accepted-clock-step.md)
- [In an outage of control, a restarted index store took all ranges and stopped their log](bug-restarted-store-took-all-ranges.md)
- [A control group that was restored from copies deleted later objects](bug-restored-control-deletes-later-extents.md)
- [A restored control group can issue a bucket ID twice](bug-restored-control-reissues-bucket-id.md)
- [A restored site and one more voter proved each other](bug-restored-site-and-voter-proved-each-other.md)
- [A restored version matched the date of its predecessor](bug-restored-version-had-its-predecessors-date.md)
- [A restored version lowers the key's `Last-Modified`](bug-restored-version-lowers-last-modified.md)
- [The retention stopped after a fork](bug-retention-stopped-after-a-fork.md)
- [A start of a damaged store could deadlock on virtual time](bug-retry-delay-deadlocked-on-virtual-time.md)
- [Repair waited two minutes after a final seal](bug-retry-delay-outlasted-the-final-seal.md)
- [A revocation through an index or storage node had no effect](bug-revocation-through-node-without-secrets.md)
- [A revoked administrator's key created a new one](bug-revoked-administrator-changed-cluster.md)
- [A revoked key could finish a request that it had begun](bug-revoked-key-finishes-request.md)
- [A rollback in a provisionally sealed extent waited for the scrub](bug-rollback-in-provisional-seal.md)
- [Moves in an outage erased the proof of a provisional seal](bug-provisional-seal-forgot-its-proof.md)
- [A recovery after a rotation of the root key lost all other access keys](bug-root-key-rotation-loses-access-keys.md)
- [`audit` and `damaged` called readable objects unreadable while a link was down](bug-scans-failed-with-a-failed-link.md)
- [A scope with `*` in its prefix was accepted](bug-scope-with-a-wildcard-matched-nothing.md)
- [A key with scopes could remove versioning from an empty bucket](bug-scoped-key-removes-versioning.md)
- [Scrubbing competed with urgent rebuilds](bug-scrub-competes-with-rebuilds.md)
- [A scrub counted as complete without reading every shard](bug-scrub-skips-shards.md)
- [An extent with five rebuilt slots was never sealed](bug-seal-ignores-fence-on-damaged-slot.md)
- [A new group could elect a second leader for its first term](bug-second-leader-of-first-term.md)
- [A copy onto its own key committed without the conditions that it relied on](bug-self-copy-assumptions-unchecked.md)
- [A shortage of file descriptors failed the stores](bug-descriptor-shortage-failed-stores.md)
- [After a stop of the nodes one by one, eight voters serve nothing](bug-sequential-stop-needs-the-last-voters.md)
- [A stripe with two wrongly encoded units was unreadable](bug-several-wrong-units.md)
- [A shutdown dropped the pending hints of garbage and damage](bug-shutdown-drops-hints.md)
- [A write of the discarded history survives `recover`](bug-sibling-range-logged-a-discarded-write.md)
- [The simulation's operator did not attest the last five voters of a moved range](bug-simulation-counted-deleted-voters.md)
- [After a recovery, site-lost was refused with a wrong reason](bug-site-lost-blamed-a-leader.md)
- [Slow readers of listings blocked DeleteObjects](bug-slow-listings-block-deletions.md)
- [A slow PUT was acknowledged despite recorded damage](bug-slow-put-ignored-recorded-damage.md)
- [A source that timed out was chosen again for every unit](bug-slow-source-stalls-repair.md)
- [Small corrections of the clocks refused new URLs](bug-small-corrections-refused-new-urls.md)
- [A small step back of the clocks repeated Last-Modified](bug-small-step-back-repeated-last-modified.md)
- [A snapshot hid a fork that was over 64 terms old](bug-snapshot-hid-old-fork.md)
- [A snapshot overwrote another history that had the same terms](bug-snapshot-overwrites-fork-in-repeated-term.md)
- [A split or an election after a fork made `recover` mix both histories](bug-split-after-a-fork-mixed-the-histories.md)
- [An overwrite just after a split repeated Last-Modified](bug-split-repeated-last-modified.md)
- [Moves that restore the spread overfilled a smaller machine](bug-spread-moves-overfill-smaller-machine.md)
- [A copy that waited for storage sent no status, and outlived its client](bug-stalled-copy-ignores-client.md)
- [Intact drives stayed failed after a stall](bug-stalled-drive-stays-failed.md)
- [A start with wrong clocks expired objects and ended quarantines](bug-start-with-wrong-clocks-expired-objects.md)
- [A starting node accepted withdrawn certificates](bug-starting-node-accepted-withdrawn-certificates.md)
- [The status paired codes with the margins of other codes](bug-status-paired-codes-with-wrong-margins.md)
- [`status` recommended a recovery where an attestation loses nothing](bug-status-recommends-recovery-for-five-voters.md)
- [The status understated the age of the recovery point](bug-status-understates-recovery-lag.md)
- [A store acknowledged writes to files that a restart would not find](bug-store-acknowledges-on-deleted-files.md)
- [A replaced drive was removed while an open extent needed it](bug-superseded-drive-removed-early.md)
- [Two tests expected an overwrite to keep its provisional time](bug-test-expected-the-provisional-time.md)
- [Two tests of lost moves depended on random placement](bug-tests-depended-on-random-placement.md)
- [Seven safety mechanisms could be removed without a failing test](bug-tests-missed-mutations.md)
- [Two gateways with different times drove Last-Modified minutes ahead](bug-time-floor-ran-away.md)
- [A truncated form stored a partial object](bug-truncated-form-stores-partial-object.md)
- [A truncated table stopped reads, and the store kept leading](bug-truncated-table-stops-reads.md)
- [Two sites that restarted together moved the cluster time](bug-two-restarted-sites-moved-the-time.md)
- [A revocation is acknowledged although it is not archived](bug-unarchived-revocation-is-acknowledged.md)
- [A range stayed without a leader after a swap of voters](bug-unconfirmed-learners-are-promoted.md)
- [An object whose time was not confirmed is dated by its first read](bug-unconfirmed-time-is-that-of-the-first-read.md)
- [Undelete destroyed a noncurrent null version](bug-undelete-destroys-null-version.md)
- [One failed object hid the gap warning of `undelete`](bug-undelete-failure-hides-gap.md)
- [`undelete` silently followed a history that a recovery had discarded](bug-undelete-followed-idle-copies.md)
- [`undelete` never ended when its scratch directory was full](bug-undelete-hangs-on-full-scratch-directory.md)
- [Undelete silently missed deletions after a step back](bug-undelete-missed-deletions-after-a-step-back.md)
- [`undelete` left out the versions of a bucket that was created again](bug-undelete-lost-versions-of-a-recreated-bucket.md)
- [`undelete` silently omitted deletions](bug-undelete-misses-deletions-silently.md)
- [Undelete reported a gap on a healthy cluster](bug-undelete-reported-false-gap.md)
- [`undelete` restored objects that were deleted before `--time`](bug-undelete-restores-earlier-deletions.md)
- [`undelete` restored the overwriting bytes and reported success](bug-undelete-restored-later-bytes.md)
- [`undelete` copied another owner's objects, or found no deleted bucket](bug-undelete-selects-wrong-buckets.md)
- [`master-key verify` accepted a backup from before a rotation](bug-verify-accepted-an-outdated-backup.md)
- [A group that could not be fenced was not rebuilt](bug-unfenced-group-is-not-rebuilt.md)
- [A drive whose reads all failed kept its slots](bug-unreadable-drive-is-never-failed.md)
- [An unsigned header cancelled a signed length, range or condition](bug-unsigned-header-cancels-signed-limit.md)
- [A certificate that was replaced before its first use stayed valid](bug-unused-certificate-stayed-valid.md)
- [An upload was aborted before the age that its rule names](bug-upload-aborted-before-its-rule.md)
- [ListMultipartUploads exceeded memory_limit](bug-upload-listing-exceeds-memory.md)
- [A version listing repeated versions after a deleted marker](bug-version-listing-repeats.md)
- [A page of versions showed a state of a key that never existed](bug-version-page-reads-two-instants.md)
- [Deleting the versions of one key stalled its range](bug-version-purge-stalls-range.md)
- [Drives acknowledged writes to deleted and rolled-back shard files](bug-write-to-changed-shard-file.md)
- [XML attributes took a gateway past memory_limit](bug-xml-attributes-exceed-memory.md)
- [A drive that returned only zeros kept its slots](bug-zeroed-drive-is-never-failed.md)
- [An accepted loss of data listed no lost uploads](bug-accepted-loss-listed-no-uploads.md)
- [Admin commands needed the S3 certificate's file](bug-admin-needs-s3-certificate-file.md)
- [Policies were stored that did not mean what they said](bug-ambiguous-policies-were-stored.md)
- [`MARGIN_EXHAUSTED` appears briefly without damage](bug-brief-margin-exhausted.md) (open)
- [Three lists of a bucket's fields disagreed](bug-bucket-fields-were-listed-by-hand.md)
- [The limit of all buckets could block a recovery](bug-bucket-limit-blocked-a-recovery.md)
- [The catch-up after an outage of the target starved clients](bug-catch-up-starved-clients.md)
- [Checks passed for objects whose master key a recovery had given up](bug-checks-passed-with-a-lost-master-key.md)
- [The checks of one request used different maps](bug-checks-used-different-maps.md)
- [Secrets from before the master key stayed on control's drives](bug-clear-secrets-stayed-in-control.md)
- [After the crash of a collector, a recovery restored keys without data](bug-collector-crash-left-dangling-keys.md)
- [Compaction spent the reserve of a full site](bug-compaction-spent-a-full-sites-reserve.md)
- [A completion beside a failed drive copied its durable parts](bug-completion-copied-durable-parts.md)
- [A completion was refused for a whole outage](bug-completion-refused-for-a-whole-outage.md)
- [A large completion without control skipped its later stripes](bug-completion-without-control-skipped-stripes.md)
- [Conditions confused empty and absent parameters, and x-amz-acl escaped the rules for ACLs](bug-conditions-followed-the-spelling.md)
- [Correct replicas were reported as disagreeing](bug-correct-replicas-were-reported-as-disagreeing.md)
- [A last stripe with corrupt headers on all drives was not reported](bug-corrupt-last-stripe-was-not-reported.md)
- [One damaged PNG stopped the thumbnail worker of the manual](bug-damaged-image-stopped-the-thumbnail-worker.md)
- [The dashboard hid some problems](bug-dashboard-hides-problems.md)
- [A notification filter in URL encoding matched nothing](bug-encoded-filter-matched-nothing.md)
- [Ended sessions worked again, and revoke-sessions missed assumed roles](bug-ended-session-revived.md)
- [Some erased names remained](bug-erased-names-remain.md)
- [A job that failed from its start had no lag](bug-failing-job-had-no-lag.md)
- [Failing or slow keys stopped the copies and deletions of others](bug-failing-keys-stopped-their-partition.md)
- [A full index stays full after its objects are deleted during a site outage](bug-full-index-stays-full.md) (open)
- [A failed drive in a full site was never fully rebuilt](bug-full-site-was-not-rebuilt.md)
- [A gap's bounds could end inside a character](bug-gap-bounds-cut-a-character.md)
- [The guards approved the stop of a store's witnesses](bug-guards-approved-the-stop-of-witnesses.md)
- [The guards counted gateways without the master key](bug-guards-counted-gateways-without-the-master-key.md)
- [Health was ok with an expired S3 certificate](bug-health-ok-with-expired-certificate.md)
- [`init` beside a restored authority wrote an unrelated master key](bug-init-wrote-an-unrelated-master-key.md)
- [The expiry of inventories deleted files that a lifecycle rule kept](bug-inventory-expiry-ignored-rules.md)
- [The inventory missed truncated shard files](bug-inventory-missed-truncated-shards.md)
- [An upgraded cluster with large scopes never encrypted](bug-large-scopes-blocked-encryption.md)
- [The larger of two sites moved the cluster time](bug-larger-site-moved-the-cluster-time.md)
- [A late copy from an unversioned bucket became the current version](bug-late-copy-became-current.md)
- [A later Deny stopped no background job](bug-later-deny-stopped-no-job.md)
- [The listings of one access key starve the PUTs of other owners](bug-listings-starve-other-keys.md) (open)
- [The lock of a freed version made every recovery fail](bug-lock-of-freed-version-blocked-recovery.md)
- [Delete markers exhausted a full index, and stopped the cluster](bug-markers-exhausted-a-full-index.md)
- [Runbooks omitted steps, and `progress` gave no reason for a wait](bug-misleading-runbooks.md)
- [A jump of one node's monotonic clock dated writes in the future](bug-monotonic-jump-dated-writes-ahead.md)
- [Moves filled the replacement of a failed drive](bug-moves-filled-the-replacement-drive.md)
- [A new cluster appeared to have missed its erasure period](bug-new-cluster-appears-to-miss-erasure.md)
- [A bucket that was created with Object Lock accepted unversioned writes](bug-new-lock-bucket-was-unversioned.md)
- [The version ID null escaped a Deny](bug-null-version-escaped-a-deny.md)
- [A map of any age authorized requests, and peers did not pass on revocations](bug-old-map-authorized-revoked-key.md)
- [`quarantine_period=1M` meant one minute](bug-one-month-read-as-one-minute.md)
- [One owner can take all 10,000 buckets](bug-one-owner-takes-all-buckets.md) (open)
- [The only full index drive of a cell keeps growing until its store fails](bug-only-full-index-drive-keeps-growing.md) (open)
- [The events that followed a new notification rule were dropped](bug-outdated-rules-dropped-events.md)
- [The ages of overdue work started over with each control leader](bug-overdue-ages-restart-with-the-leader.md)
- [The ages of overdue work start over when the new leader has restarted](bug-overdue-ages-restart-with-the-node.md) (open)
- [A burst of downloads aborts admitted ones](bug-overload-aborts-admitted-downloads.md) (open)
- [`permanent_witnesses` still needed an attestation](bug-permanent-witnesses-needed-an-attestation.md) (open)
- [The manual's policy for phones let a user write keys that the erasure missed](bug-phone-policy-hid-keys-from-erasure.md)
- [A rule with a prefix, or another spelling of the URL, stopped a replication](bug-prefix-or-url-stopped-a-replication.md)
- [A purge with a stale map did not wait for the log](bug-purge-with-a-stale-map-skipped-the-log.md)
- [A longer quarantine cut the retention of every feed to 5 s](bug-quarantine-cut-the-feed-retention.md)
- [The quarantine could end while `undelete` ran](bug-quarantine-ended-during-undelete.md)
- [A range of incomplete uploads never splits by size](bug-range-of-uploads-does-not-split.md) (open)
- [An overloaded range is not shared between access keys](bug-range-overload-ignores-access-keys.md) (open)
- [Rebalancing fills very small drives almost completely](bug-rebalancing-overfills-small-drives.md) (open)
- [The return of a site filled the other two](bug-reencoding-filled-the-live-sites.md)
- [Re-encoding after a site outage makes PUTs fail on limited links](bug-reencoding-starves-clients.md) (open)
- [Copies that were refused contradicted the originals](bug-refused-copies-contradicted-the-originals.md)
- [Faults of the backup that remain](bug-remaining-faults-of-the-backup.md) (open)
- [A drive that was opened again had no inventory](bug-reopened-drive-had-no-inventory.md)
- [Repair hid deleted extents from a recovery](bug-repair-hid-deleted-extents-from-recovery.md)
- [A low repair rate prevented a seal](bug-repair-limit-prevented-a-seal.md)
- [A recovery undid a repeated withdrawal, and the removal of a bucket's rules](bug-repeated-withdrawal-skipped-the-archive.md)
- [A replication copied some versions twice](bug-replication-duplicated-versions.md)
- [A requested scrub skipped extents that were quarantined meanwhile](bug-requested-scrub-skipped-quarantined-extents.md)
- [Completions, feed readers and inventories exceed the memory limit](bug-requests-and-jobs-exceed-memory.md) (open)
- [Some restarts with intact disks wait for an operator](bug-restarts-in-an-outage-need-attestation.md) (open)
- [A restore changed non-ASCII metadata, and some headers stopped a copy](bug-restore-changed-metadata.md)
- [One version kept a restore from the later ones of its key](bug-restore-failed-on-one-version.md)
- [A restore returned the bytes of another key](bug-restore-returned-another-keys-bytes.md)
- [A restore hid a client's upload, or undid its deletion](bug-restore-superseded-clients-writes.md)
- [Restored index directories served old rows](bug-restored-index-directories-served-old-rows.md)
- [A restored version lacked the default retention](bug-restored-version-lacked-default-retention.md)
- [A resumed restore made an old version current](bug-restored-versions-were-replicated-back.md)
- [Voters that resume from snapshots of their memory serve old rows](bug-resumed-voters-serve-old-rows.md) (open)
- [A retention ended early by the error of the cluster time](bug-retention-ended-early-by-the-time-error.md)
- [An overload does not end if the round trip rises during it](bug-rising-round-trip-prolongs-overload.md) (open)
- [A copy onto itself reverted an acknowledged change of metadata](bug-self-copy-reverted-metadata.md)
- [Short jumps of the clocks of successive control leaders add up](bug-short-clock-jumps-add-up.md) (open)
- [A short outage of control delays lifecycle expiry by a day](bug-short-outage-delays-expiry-by-a-day.md) (open)
- [A silent Kafka broker or a dead HTTP/2 connection stopped delivery](bug-silent-destination-stopped-delivery.md)
- [Every range copies and loads the state of all buckets](bug-split-copies-other-buckets.md) (open)
- [`Date` is old while a range cannot commit](bug-stale-date-without-commits.md) (open)
- [`status` showed a new master key before it encrypted anything](bug-status-showed-a-key-before-its-use.md)
- [STS accepted tokens that were no ID tokens of its audience](bug-sts-accepted-other-tokens.md)
- [A deletion with suspended versioning never reached the backup](bug-suspended-deletion-stayed-in-the-backup.md)
- [A reset of the cluster time gave a false fork](bug-time-reset-gave-a-false-fork.md)
- [A step of the cluster time ended the deletion delay and the feed's retention](bug-time-step-ended-delays-and-retentions.md)
- [mc mirror --watch copied nothing, and a copy onto itself with a storage class was refused](bug-two-client-headers-were-refused.md)
- [Two buckets that replicated to each other undid a deletion](bug-two-way-replication-undid-a-deletion.md)
- [`undelete` restored later versions or metadata than those of `--time`](bug-undelete-restored-later-versions-and-metadata.md)
- [A deletion reached the backup although it was undone, or before its delay](bug-undone-deletion-reached-the-backup.md)
- [Uploads were acknowledged below the durability rule](bug-uploads-acknowledged-below-the-rule.md)
- [UTF-16 files and a cursor file with a byte order mark were refused](bug-utf-16-files-refused.md)
- [`recover` lists the objects of a vanished output as deleted](bug-vanished-output-is-listed-as-deleted.md) (open)
- [A new verification dropped the failed keys of the former one](bug-verification-dropped-failed-keys.md)
- [A verification passed a backup that could not be read](bug-verification-passed-an-unreadable-backup.md)
- [`admin jobs` showed the former verification as finished](bug-verification-showed-the-former-result.md)
- [Control waited after a crash during the removal of voters](bug-wait-after-a-crash-during-removals.md)
- [Some of the weakest extents are repaired after safer ones](bug-weakest-extents-wait-for-repair.md) (open)
- [The list of drives to wipe named live drives](bug-wipe-list-names-live-drives.md)
- [A written spare log extent counted as empty](bug-written-spare-counted-as-empty.md)
- [A leader with a wrong time floor acknowledges a wrong date](bug-wrong-time-floor-is-not-checked.md) (open)
- [An XML body does not wait for memory that unsigned requests hold](bug-xml-body-does-not-wait.md) (open)
- [A backup that two buckets have written in turn can restore an outdated version](bug-backup-is-wrong-after-a-failover.md) (open)
- [A gateway refused PUTs for 2 s while only one site was full](bug-puts-were-refused-beside-one-full-site.md) (open)
- [`audit` counted intact extents as suspect](bug-audit-counted-intact-extents-as-suspect.md)
- [A restore from MinIO behind a proxy omitted keys](bug-backup-missed-keys-of-minio-behind-a-proxy.md)
- [A chain of replications passed for a two-way one](bug-chain-of-replications-passed-for-two-way.md)
- [Index directories from before the upgrade to cluster version 7 served old rows](bug-copies-from-before-an-upgrade-were-proved.md)
- [The early deletion of a restored version did not reach the backup](bug-early-deletion-of-restored-version-stayed-in-the-backup.md)
- [A PUT without bytes was refused after drives had failed](bug-empty-put-was-refused-after-drives-failed.md)
- [Without control, failed drives counted toward the durability rule](bug-failed-drives-counted-without-control.md)
- [The late delete marker of a crashed gateway hid a new upload in the backup](bug-late-marker-of-crashed-gateway-hid-an-upload.md)
- [A recovery did not report a log that had stalled](bug-recovery-did-not-report-a-stalled-log.md)
- [A recovery waited for replicas that an earlier one had superseded](bug-recovery-waited-for-superseded-replicas.md)
- [A removed delete marker stayed in the backup](bug-removed-marker-stayed-in-the-backup.md)
- [The repacker relocated records after a stale check](bug-repacker-relocated-after-a-stale-check.md)
- [A revoked administrator read through a node that reconnected](bug-revoked-administrator-read-after-partition.md)
- [The runbooks for an erasure and a theft missed the backup's encoded keys](bug-runbooks-missed-encoded-keys.md)
- [A second accepted loss hid a restore from the witnesses](bug-second-accepted-loss-hid-a-restore.md)
- [A lagging voter and the sender of its snapshot confirmed each other's wrong rows](bug-snapshot-confirmed-its-sender.md)
- [A two-way replication dropped a client's changes of a copy](bug-two-way-replication-dropped-changes-of-copies.md)
- [`undelete` locked a delete marker](bug-undelete-locked-a-delete-marker.md)
- [`undelete` silently omitted a displaced `null` version](bug-undelete-omitted-a-displaced-null-version.md)
- [`undelete` printed the wrong version ID](bug-undelete-printed-the-wrong-version-id.md)
- [A late log that control did not hear left dangling keys](bug-unheard-log-left-dangling-keys.md)
- [A presigned URL outlived an outage after two sites restarted with slow clocks](bug-url-outlived-an-outage.md)
- [A witness whose drives were mounted late hid a restore](bug-witness-without-drives-proved-a-restore.md)
- [A deletion during a comparison duplicated restored versions](bug-deletion-during-a-comparison-duplicated-restored-versions.md)
- [The delete marker of an alias missed a later copy](bug-marker-of-an-alias-missed-a-later-copy.md)
- [A split into many ranges can leave one without a leader for a second or two](bug-split-leaves-a-range-without-a-leader.md)

## Design decisions

- [Admission under overload](admission.md)
- [The rate of background work on links between sites](background-rates.md)
- [Baseline](baseline.md)
- [Policies and temporary credentials](policies.md)
- [Background jobs bypassed a Deny](bug-jobs-bypassed-a-deny.md)
- [A session policy occupied a gateway](bug-session-policy-occupied-a-gateway.md)
- [Raising the baseline to cluster version 5](baseline-5.md)
- [Pacing large objects](bulk-pacing.md)
- [The seeks of a synced append](hard-disks.md)
- [Scheduling a node's link](link-scheduler.md)
- [Units and packets per PUT](units-per-put.md)
- [Slow storage machines](peer-health.md)
- [The stripe interval](stripe-interval.md)
- [An overload of the links that did not end](link-overload.md)
- [Bursts of ten times the capacity of drives and processors](overload-of-drives-and-processors.md)
- [A slow site was worse than a dead one](slow-sites.md)
- [Checks of the fixes of 0.4.0](checks-0.4.0.md)
- [Checks of the redesigns of 0.5.0](checks-0.5.0.md)
- [CI that a busy machine cannot fail](ci-on-a-busy-machine.md)
- [Mutations as data, and correctness tests by subject](test-layout.md)
- [What needs the admin certificate](admin-certificate.md)
- [Object Lock](object-lock.md)
- [Small steps of the clocks ended a retention](bug-small-clock-steps-ended-retentions.md)
- [An ended retention was refused as locked](bug-ended-retention-was-refused-as-locked.md)
- [An erasure was complete while names remained](bug-erasure-left-names-behind.md)
- [A replication forgot a version that it had skipped](bug-replication-forgot-a-skipped-version.md)
- [A late request reverts the tags of a replicated version](bug-late-request-reverts-replicated-tags.md)
- [A search for many extents never began](bug-large-index-search-never-began.md)
- [Cluster identity](cluster-identity.md)
- [Cluster time](cluster-time.md)
- [A cluster time that never steps back](monotonic-cluster-time.md)
- [Cluster version](cluster-version.md)
- [Review of the safety-critical code](code-review.md)
- [Code width](code-width.md)
- [Collection and audit at 25 billion objects](collection-at-scale.md)
- [Commit order and garbage collection](commit-order.md)
- [Work that all nodes start at once](connection-storms.md)
- [Pacing the catch-up of a returning site](catch-up-pacing.md)
- [Control: one Raft group for 1,000 nodes and 4 PB](control.md)
- [Cross-checks: no result from one replica](cross-checks.md)
- [Dashboard and request trace](dashboard.md)
- [Deletion proofs](deletion-proofs.md)
- [Erasure codec](erasure-codec.md)
- [Erasure with a bound](erasure-period.md)
- [Erasure without rewriting](name-tables.md)
- [Failover time](failover-time.md)
- [Final write times](final-write-times.md)
- [The fault check on separate machines](fault-check.md)
- [The fixed cost of the main job](fixed-cost.md)
- [One design for flow control](flow-control.md)
- [A gateway's processor time](gateway-cpu.md)
- [Health from evidence](health-evidence.md)
- [Checking histories](history-checker.md)
- [A hot key](hot-key.md)
- [The HTTP server](http-server.md)
- [The cost of an index commit](index-commit-path.md)
- [The latency of each operation, and the CPU time of deletions](operation-latency.md)
- [The latency of CompleteMultipartUpload](completion-latency.md)
- [A commit that is answered in the gateway's site](follower-commit.md)
- [Hedged index reads, and the extra round trip of GETs](hedged-index-reads.md)
- [Congestion control of the index client](index-congestion.md)
- [An index cell with 200 million entries](large-index.md)
- [An unreadable object and an unresolved write, found by 10,000 schedules](last-shard.md)
- [The load generator](load-generator.md)
- [Local parity](local-parity.md)
- [The index behind 200 gateways](many-gateways.md)
- [Calls that visit every range](many-ranges.md)
- [Jobs that visit every key](range-jobs.md)
- [Undelete, recovery and manifests at 100 billion objects](recovery-at-scale.md)
- [MD5 for the ETag](md5.md)
- [Recovering the metadata from the data drives](metadata-recovery.md)
- [The change log continues without control](spare-log-extents.md)
- [A full cluster records its deletions in tombstones](extent-tombstones.md)
- [Chain the change log by digests](chained-log.md)
- [Nine voters, and how they change](nine-voters.md)
- [Node authority](node-authority.md)
- [Encryption between nodes](node-encryption.md)
- [Operations that were slower than in release 0.2.0](operation-throughput.md)
- [Earlier figures on one machine](performance-0.2.0.md)
- [Release 0.3.0 against 0.2.0 on one machine](performance-0.3.0.md)
- [Figures of release 0.3.0 on one machine](single-machine-0.3.0.md)
- [Figures of release 0.3.0 at scale](scaling-0.3.0.md)
- [What the fixes of 0.4.0 cost](performance-0.4.0.md)
- [Release 0.5.0 against 0.4.0 on one machine](performance-0.5.0.md)
- [Photo PUTs at 4,096 connections](photo-put-regression.md)
- [Placement: groups, allocation and rebalancing](placement.md)
- [Processor count, TLS and other CPU costs of a PUT](processor-count.md)
- [The tail of small PUTs](put-tail.md)
- [Reads without the leader](quorum-reads.md)
- [The race detector and virtual time](race-detector.md)
- [Overloads of the Raft path](raft-overload.md)
- [Paying for nine voters](raft-batching.md)
- [Finding a key's range](range-directory.md)
- [Splitting and spreading index ranges](range-splits.md)
- [The cost of reads and of large objects](read-path.md)
- [One large download](large-downloads.md)
- [Overlapping a GET's index read with its shard read](read-prefetch.md)
- [Readiness and the drain](readiness.md)
- [Faults on real processes](real-process-faults.md)
- [Dividing 204 cores](reference-cluster.md)
- [Client latency during repacking](repacking-latency.md)
- [Repacking](repacking.md)
- [The queue of rewrites](rewrite-queue.md)
- [Listings of shard files](shard-file-listings.md)
- [Rebuilds in an outage, and the limits of repair](rebuild-limits.md)
- [Overdue background work](overdue-work.md)
- [Rebuilding from the triple, and one order for background work](rebuild-order.md)
- [Relayed triples, scheduled sums and short backfills](relayed-triples.md)
- [A backfill recorded a file with a gap as complete](backfill-prefix.md)
- [Repair beside clients](repair-pacing.md)
- [Repair](repair.md)
- [Replica states and the structure of package replication](replica-states.md)
- [Verifying a restarted replica](replica-verification.md)
- [Restarting with a disk that may be old](restart-protocol.md)
- [Witnesses on other nodes](node-witnesses.md)
- [Proving that a store is current](rollback-evidence.md)
- [Following the runbooks](runbooks.md)
- [Round trips and slow clients in S3 operations](s3-operations.md)
- [Scaling out](scale-out.md)
- [Scrubbing](scrubbing.md)
- [Sealing an extent](sealing.md)
- [Shard file I/O](shard-file-io.md)
- [Rebuilding repacked data](shared-source-reads.md)
- [The whole-cluster simulation](simulation.md)
- [The main job on one machine](single-machine-roofline.md)
- [The second in which a site fails](site-outage.md)
- [Slow clients](slow-clients.md)
- [When all drives become slow](slow-drives.md)
- [Slow uploads and garbage collection](slow-uploads.md)
- [What grows in two hours](soak.md)
- [Starved index stores](starved-index-stores.md)
- [The waits of an index commit](leader-sync.md)
- [Damaged stores, diverged replicas and failed syncs](store-recovery.md)
- [When to close a stripe](stripe-batching.md)
- [Fewer stripes on more gateways](stripe-sharing.md)
- [The node-to-node transport](transport.md)
- [Unapplied work](unapplied-work.md)
- [Versioning and lifecycle rules](versioning.md)
- [Videos in an overload](videos-in-an-overload.md)
- [When a spare replaces an absent voter](voter-return-delay.md)
- [Working without a site](working-without-a-site.md)
- [The cost of a wake-up](wake-ups.md)
- [GOMAXPROCS follows the load](adaptive-gomaxprocs.md)
- [The storage path with one processor](storage-path.md)
- [What a PUT still costs](cpu-per-put.md)
- [Shard payloads outside TLS's records](sealed-payloads.md)
- [The phases of a recovery](recovery-phases.md)
- [The system bucket, destinations and jobs](jobs.md)
- [Replication of buckets](bucket-replication.md)
- [Inventories](inventory.md)
- [The master key and the key ring](master-key.md)
- [Encryption at rest](encryption.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Intermittent tests of 0.5.0](intermittent-tests-0.5.0.md)
- [The change feed](change-feed.md)
- [The fault harnesses, and their results before release 0.5.0](fault-evidence.md)
- [The changes of 0.5.0 in detail](changes-0.5.0.md)
- [Measurements that the manual of earlier releases quoted](manual-measurements.md)
- [Witnesses off the commit path](asynchronous-witnesses.md)
- [A backup with explicit identities and proofs](backup-invariants.md)
- [Limits of access that remain](limits-of-access.md)
- [What a recovery cannot know](recovery-limits.md)
- [Checks for 0.6.0](checks-0.6.0.md)
- [The tests that release 0.5.0 loosened](loosened-tests-of-0.5.0.md)
