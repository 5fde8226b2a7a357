check_mutation 'undelete: owner of a deleted bucket' internal/metadatarecovery/restore/deleted_buckets.go \
  'case bucket.Owner != u.bucket.Owner:' 'case false:' ./test/correctness -run UndeleteCopiesNoObject
check_mutation 'undelete: dropped tombstones' internal/metadatarecovery/restore/deleted_buckets.go \
  'clusterMap.Header.TombstoneFloor > 0' 'false' ./test/correctness -run After200Revocations
check_mutation 'undelete: the last deletion decides' internal/metadatarecovery/restore/deleted_rows.go \
  'return !row.isSelected' 'return !row.isSelected && !row.wasCurrent' ./test/correctness -run DeletionsOfOneAccessKey
check_mutation 'undelete: the log has the deleted value' internal/index/rangestate/version_rows.go \
  'c.batch.DeleteWithValue(rowKey, row)' 'c.batch.Delete(rowKey)' ./test/correctness -run WrittenInAGap
check_mutation 'undelete: deletions that precede the checkpoint' internal/metadatarecovery/restore/undelete.go \
  'base.ReplayFromMs = u.request.Since.UnixMilli()' 'base.Position = base.Checkpoint.Position' ./internal/metadatarecovery/restore
check_mutation 'undelete: changes of a survivor' internal/metadatarecovery/restore/recover.go \
  'c.archiveSurvivors(ctx, bases)' 'c.archiveSurvivors(ctx, nil)' ./test/correctness -run UndeleteContinuesAcross
check_mutation 'undelete: gap of an unarchived survivor' internal/metadatarecovery/restore/survivors.go \
  'header.UnarchivedBeforeMs = now.UnixMilli()' '_ = now' ./test/correctness -run RecoveryCouldNotArchive
check_mutation 'undelete: an incarnation continues the log' internal/metadatarecovery/restore/links.go \
  'base.ReplayFromMs == 0 || !replication' 'true || !replication' ./test/correctness -run UndeleteContinuesAcross
check_mutation 'undelete: the log precedes a checkpoint' internal/metadatarecovery/backup/digest.go \
  's.flushLog(ctx, view)' 'ctx.Err()' ./test/correctness -run 'OfTheLastCheckpoint|NoCheckpointIsNewer'
check_mutation 'undelete: the link of a gap precedes a checkpoint' internal/metadatarecovery/backup/log_flush.go \
  ' && !g.hasUnlinkedGap()' '' ./internal/metadatarecovery/backup
check_mutation 'undelete: the log has a dropped bucket' internal/control/state/map_change.go \
  'next.Buckets[id] == nil' 'false' ./test/correctness -run OnlySurvivorsOfControl
check_mutation 'undelete: end of a gap' internal/metadatarecovery/backup/tracker.go \
  'link.CompleteMs < g.lastEvictedMs' 'false' ./internal/metadatarecovery/backup
check_mutation 'undelete: an idle range without links' internal/metadatarecovery/backup/digest.go \
  'manifest.HasDurableChanges = true' '' ./test/correctness -run RecoveryOfAnIdleRange
