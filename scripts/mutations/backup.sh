check_mutation 'checkpoint after a gap in the log' internal/metadatarecovery/backup/tracker.go \
  'if g.lacksChanges() {' 'if false {' ./internal/metadatarecovery/backup
check_mutation 'coverage of a later generation' internal/metadatarecovery/backup/tracker.go \
  'other.Generation > g.coverage.Generation' 'false' ./internal/metadatarecovery/backup
check_mutation 'retention of damaged checkpoints' internal/metadatarecovery/backup/retention.go \
  ' && !rows[extentID].Unrecoverable' '' ./internal/metadatarecovery/backup
check_mutation 'encryption of saved access keys' internal/metadatarecovery/backup/service.go \
  'change.Kind == replication.ChangeSet' 'false' ./test/correctness -run RecoveryFromTheLoss
check_mutation 'stored change buffer' internal/metadatarecovery/backup/buffer.go \
  '!isBuffered || !t.isDurable' '!isBuffered || true' ./test/correctness -run JustBeforeARestart
check_mutation 'change buffer in a snapshot' internal/metadatarecovery/backup/buffer.go \
  'g == nil || !t.isDurable' 'true' ./test/correctness -run JustBeforeARangeMove
check_mutation 'change buffer of a child without a note' internal/metadatarecovery/backup/buffer.go \
  'other.Buffer != nil &&' 'false &&' ./internal/metadatarecovery/backup
check_mutation 'recovery point after an overflow of the change buffer' internal/metadatarecovery/restore/links.go \
  'if len(gaps) == 0 {' 'if true {' ./test/correctness -run OverflowOfTheChangeBuffer
check_mutation 'purge of the change buffer' internal/metadatarecovery/backup/observer.go \
  'case pendingCount == 0:' 'case true:' ./test/objects -run UnarchivedChanges
check_mutation 'erasure of a late write of the change buffer' internal/metadatarecovery/backup/service.go \
  's.logWriter.SetOldestDataTime(oldestMs)' '' ./test/objects -run UnarchivedChanges
check_mutation 'checkpoint of a diverged writer' internal/metadatarecovery/backup/digest.go \
  'bytes.Equal(actual, expected)' 'true' ./test/correctness -run CheckpointOfADivergedLeader
check_mutation 'change digest of a diverged leader' internal/metadatarecovery/backup/change_agreement.go \
  'c.digest != digest.Value' 'false' ./test/correctness -run DivergedLeaderMissed
check_mutation 'consistency check after different change digests' internal/metadatarecovery/backup/change_agreement.go \
  'host.RequestConsistencyCheck(digest.GroupId)' '' ./test/correctness -run DivergedLeaderMissed
check_mutation 'change digests of two sites' internal/metadatarecovery/backup/change_agreement.go \
  'len(sites) > 1' 'true' ./internal/metadatarecovery/backup
check_mutation 'change digest in the consistency check' internal/replication/consistency.go \
  'changeDigest != 0' 'false' ./internal/replication -run OverwrittenDivergence
check_mutation 'batches without agreement' internal/metadatarecovery/backup/tracker.go \
  'g.countBatchesUpTo(g.agreed.position)' 'len(g.pending)' ./internal/metadatarecovery/backup
check_mutation 'coverage without agreement' internal/metadatarecovery/backup/tracker.go \
  '{Complete: g.agreed.position}' '{Complete: g.applied}' ./internal/metadatarecovery/backup
check_mutation 'coverage of entries without changes' internal/metadatarecovery/backup/tracker.go \
  ' && g.agreed.position.IsAfter(g.coverage.Complete)' ' && false' ./internal/metadatarecovery/backup
check_mutation 'recovery point of a group without a leader' internal/health/recovery.go \
  'store.ReplicaRecoveryLagMs)' 'store.LeaderRecoveryLagMs)' ./test/correctness -run WithoutALeaderKeepsAging
check_mutation 'recovery point after a gap without a time' internal/metadatarecovery/backup/lag.go \
  'startMs != 0 || t.isDurable' 'startMs != 0' ./internal/metadatarecovery/backup
check_mutation 'shared stripes of concurrent checkpoints' internal/metadatarecovery/backup/shared_writer.go \
  '> maxSharedMessageBytes' '> 0' ./test/objects -run OneStoreLeadsManyRanges
check_mutation 'offset of a chunk in a shared message' internal/metadatarecovery/restore/base.go \
  'chunk.Length == 0' 'true' ./internal/metadatarecovery/restore
