check_mutation 'incarnation: silent stores may hold an unseen group' internal/metadatarecovery/restore/loss.go \
  'len(undecidedIDs) > 0' 'false' ./test/correctness -run VotersAreOnlyStopped
check_mutation 'incarnation: routes to replaced ranges' internal/index/routes.go \
  'replication.GetIncarnation(route.Generation) < span.Incarnation' 'false' ./test/correctness -run DeclaredLostServeNothing
check_mutation 'incarnation: fence before the listing' internal/metadatarecovery/restore/recover.go \
  'c.fenceWriters(ctx, newestMap, running)' 'error(nil)' ./test/correctness -run PutDuringARecovery
check_mutation 'incarnation: no log after an abandoned replica' internal/metadatarecovery/restore/abandonment.go \
  'base.IgnoresLog = isAbandoned' 'base.IgnoresLog = false' ./test/correctness -run ContinuesFromTheCopies
check_mutation 'incarnation: replaced rows are kept' internal/replication/retirement.go \
  'h.store.KeepReplacedRows(incarnation)' 'nil' ./test/correctness -run ReplacedReplicasKeep
check_mutation 'incarnation: replaced rows await the release' internal/cluster/recovery.go \
  'm.Header.GetRecoveryHold() != ""' 'false' ./test/correctness -run ReplacedReplicasKeep
check_mutation 'incarnation: first checkpoints' internal/metadatarecovery/restore/recover.go \
  'return c.waitForCheckpoints(ctx)' 'return nil' ./test/correctness -run IncompleteWithoutCheckpoints
check_mutation 'incarnation: markers of a bucket' internal/index/bucket_reconciliation.go \
  '!marker.EqualVT(markers[0])' 'false' ./test/correctness -run BucketIsUsableOrDeleted
check_mutation 'incarnation: bucket that control lacks' internal/metadatarecovery/restore/buckets.go \
  'err = c.restoreBucket(ctx, bucketID)' '' ./test/correctness -run BucketThatControlLacks
check_mutation 'incarnation: fence of nodes that await the committed map' internal/metadatarecovery/restore/fence.go \
  'survey.AwaitsCommittedMap ||' '' ./test/correctness -run HaveAMapAndNoOpenDrive
check_mutation 'incarnation: all recovered spans are kept' internal/metadatarecovery/restore/recover.go \
  'previousIncarnation = incarnation' \
  'previousIncarnation = incarnation; header.RecoveredSpans = header.RecoveredSpans[max(len(header.RecoveredSpans)-16, 0):]' \
  ./test/correctness -run ReleaseOf17Spans
check_mutation 'incarnation: silent gateways' internal/metadatarecovery/restore/recover.go \
  'c.checkGateways(ctx, declared, 0)' 'error(nil)' ./test/correctness -run GatewayThatIsCutOff
check_mutation 'incarnation: gateways without the recovered map' internal/metadatarecovery/restore/recover.go \
  'c.checkGateways(ctx, declared, fenceVersion)' 'c.checkGateways(ctx, declared, fenceVersion*0)' ./test/correctness -run GatewayThatIsCutOff
check_mutation 'incarnation: voters before the abandonment' internal/metadatarecovery/restore/abandonment.go \
  'c.checkFutureVoters(ctx, store, surveyed, lost)' 'error(nil)' ./test/correctness -run WithFiveVotersStopsNoReplica
check_mutation 'incarnation: appends to an unknown placement group' internal/drive/handlers.go \
  's.config.Source.Map().Groups[groupID] == nil' 'false' ./internal/drive
check_mutation 'incarnation: a recovered map replaces the cached one' internal/control/client/map.go \
  'cluster.IsSeparatedByRecovery(max(current.Version, update.BaseVersion), update.Version)' 'false' ./test/correctness -run ForgetsALostRegistration
check_mutation 'incarnation: abandonment of the children of a split' internal/metadatarecovery/restore/abandonment.go \
  'backup.GetKeySpan(descriptor).Overlaps)' 'func(span *backuppb.KeySpan) bool { return string(span.Start) == string(descriptor.StartKey) })' ./test/correctness -run ChildOfAConcurrentSplit
check_mutation 'incarnation: replacement of a retiring replica' internal/replication/abandonment.go \
  'isStopped := r.state == stateRetiring ||' 'isStopped :=' ./test/correctness -run HasJustMoved
