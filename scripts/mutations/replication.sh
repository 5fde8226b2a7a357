check_mutation 'Raft log sync' internal/replication/evidence.go \
  'w.host.store.Commit(batch, logstore.Sync)' 'w.host.store.Commit(batch, logstore.NoSync)' ./internal/replication ./internal/testcluster
check_mutation 'leader applies only stored entries' internal/replication/ready.go \
  ' && l.unstoredAppends[0].writeCount <= r.storedWriteCount.Load()' '' ./internal/replication -run CommitWaitsForTheLogWrite
check_mutation 'leader counts itself only after its sync' internal/replication/ready.go \
  ' && response.GetType() == raftpb.MsgStorageAppendResp' '' ./internal/replication -run CommitWaitsForTheLogWrite
check_mutation 'promotion of confirmed learners' internal/replication/membership.go \
  'follower.isCaughtUp && follower.isConfirmed' 'follower.isCaughtUp' ./internal/replication -run LeaderFailsJustAfterASwap
check_mutation 'quorum read: confirmed voters' internal/replication/quorum_reads.go \
  'if !r.election.IsConfirmed() {' 'if false {' ./internal/replication -run RolledBackVoterDoesNotComplete
check_mutation 'quorum read: current log' internal/replication/quorum_reads.go \
  ' && r.log.Contains(end.Position)' '' ./internal/replication -run FollowerThatLacks
check_mutation 'quorum read: same history' internal/replication/quorum_reads.go \
  'r.log.Contains(end.Position) && !r.log.HasOtherHistory(end.Index, end.historyDigest)' '!end.IsAheadOf(r.log.LastPosition())' ./internal/replication -run IntactReplicasServeNoStaleRead
check_mutation 'leader read: same history' internal/replication/contradiction.go \
  'response.Context = nil' '' ./internal/replication -run AnotherHistoryConfirmNoRead
check_mutation 'quorum read: unapplied write' internal/replication/quorum_reads.go \
  '!read.position.IsAheadOf(q.replica.applied)' 'true' ./internal/replication -run OnlyReadsOfUnappliedKeys
check_mutation "leader's report on a follower" internal/replication/report.go \
  '|| r.leader.isFollowerCurrent(member)' '|| true' ./internal/replication -run TestReport
check_mutation 'cluster ID of a store' internal/replication/logstore/ownership.go \
  'identity.ClusterId != owner.ClusterID:' 'false:' ./internal/replication -run ForeignStore
check_mutation 'application name of a store' internal/replication/logstore/ownership.go \
  'identity.ApplicationName != s.config.Name:' 'false:' ./internal/replication -run ForeignStore
check_mutation 'label of a legacy store' internal/replication/logstore/ownership.go \
  'isLegacy && !owner.AdoptsLegacyStore:' 'false:' ./internal/replication -run LegacyStore
check_mutation 'cluster ID of a message' internal/replication/config.go \
  'c.checkClusterID("sender", sender.ClusterId)' 'nil' ./internal/replication -run AnotherCluster
check_mutation 'cluster ID of a descriptor' internal/replication/removal.go \
  'descriptor.ClusterId != r.descriptor.ClusterId' 'false' ./internal/replication -run AnotherCluster
check_mutation 'cluster ID of a snapshot' internal/replication/snapshot_receiver.go \
  'h.config.checkClusterID("snapshot", descriptor.ClusterId)' 'error(nil)' ./internal/replication -run AnotherCluster
check_mutation 'quorum of successors' internal/replication/retirement.go \
  'slices.Contains(t.holderStoreIDs, member.StoreId)' 'true' ./internal/replication -run QuorumOfSuccessors
check_mutation 'retirement before the snapshot of a child' internal/replication/retirement.go \
  'descriptor.FindReplica(r.id) != nil' 'false' ./internal/replication -run RemovedParent
check_mutation 'end of a check whose replicas have restarted' internal/replication/consistency.go \
  '!slices.Contains(initialRuns, run)' 'false' ./internal/replication -run StoppedOrRestarted
check_mutation 'successors of the whole span' internal/replication/retirement.go \
  '!r.descriptor.ContainsKey(descriptor.EndKey)' 'true' ./internal/replication -run QuorumOfSuccessors
check_mutation 'verification of a successor' internal/replication/retirement.go \
  'status.IsVerified' 'found' ./internal/replication -run ClaimsRows
check_mutation 'history of a successor' internal/replication/retirement.go \
  '!r.checkSuccessorHistory(nodeID, response)' 'false' ./internal/replication -run ConflictingHistory
check_mutation 'history poll after a restart' internal/replication/load.go \
  'r.history.startHistoryPoll()' '' ./internal/replication -run AnotherHistory
check_mutation 'history poll of a child' internal/replication/verification.go \
  'if parent.history.historyPoll != nil {' 'if false {' ./internal/replication -run UntilMajorityAgrees
check_mutation 'first comparison of rows' internal/replication/state.go \
  'r.comparer.needsComparison' 'false' ./internal/replication -run BeforeUpgrade
check_mutation 'first comparison of a child' internal/replication/verification.go \
  'if parent.comparer.needsComparison {' 'if false {' ./internal/replication -run Uncompared
check_mutation 'no view of an unverified replica' internal/replication/reads.go \
  ' && status.IsVerified' '' ./internal/replication -run AnotherHistory
check_mutation 'no result from an unverified leader' internal/replication/requests.go \
  'if !r.state.has(canServe) {' 'if false {' ./internal/replication -run BeforeUpgrade
check_mutation 'no snapshot from an unverified replica' internal/replication/snapshot_sender.go \
  '!r.state.has(canServe)' '!r.state.has(canRespond) || r.state == stateDiverged' ./internal/replication -run BeforeUpgrade
check_mutation 'hand-off by an unverified leader' internal/replication/leader.go \
  '!r.state.has(canLead)' 'r.state == stateDiverged' ./internal/replication -run AnotherHistory
check_mutation 'verdict for the children of a split' internal/replication/consistency.go \
  '!checksum.Descriptor.ContainsKey(owner.startKey)' 'owner != r' ./internal/replication -run VerdictReaches
check_mutation 'unknown fields of a host command' internal/replication/logstore/entry.go \
  'release.CheckEncoding(command, data[EntryHeaderLength:])' 'release.CheckEncoding(command, nil)' ./internal/replication/logstore -run UnknownField
check_mutation 'data drives as witnesses' internal/replication/witness.go \
  'w.evidence.CompareDriveCounter(counter, w)' '' ./test/correctness -run DataDrivesWitness
check_mutation 'second replica in another site' internal/replication/two_site_read.go \
  'member.Site == descriptor.Replicas[ownIndex].Site' 'member == descriptor.Replicas[ownIndex]' ./internal/replication -run OneSiteCannot
check_mutation 'consistency check after a disagreement' internal/replication/two_site_read.go \
  't.host.checks.runScheduledCheck(ctx, groupID, nil)' '' ./internal/replication -run DisagreementStarts
check_mutation 'stored time of the last comparison' internal/replication/consistency_schedule.go \
  'period, comparisonTime, now)' 'period, comparisonTime, comparisonTime)' ./internal/replication -run ComparisonThatIsDue
check_mutation 'log truncation of a purge' internal/replication/purge.go \
  'r.truncateLog(index)' '' ./test/objects -run ErasureListsOfflineNode
check_mutation 'skipped split: confirmation of the child' internal/replication/split.go \
  'r.host.confirmedSpans.isCreatedInThisRun(r.descriptor)' 'false' ./test/correctness -run FiveVotersThatNeverRestarted
check_mutation 'skipped split: confirmed parent' internal/replication/replica.go \
  'if r.election.IsConfirmed() {' 'if true {' ./internal/replication -run ChildFromSnapshotIsUnconfirmed
check_mutation 'first term of a replica from a snapshot' internal/replication/snapshot_receiver.go \
  'max(applied.Term, firstLeaderTerm)' 'applied.Term' ./internal/replication -run SnapshotOfANewGroup
