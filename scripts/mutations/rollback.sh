# check_rollback_mutation NAME FILE ORIGINAL REPLACEMENT TEST_PATTERN
check_rollback_mutation() {
  check_mutation "$1" "internal/replication/$2" "$3" "$4" ./internal/replication -run "$5"
}
check_rollback_mutation 'proof of a restarted store' integrity/evidence.go \
  'e.isProved.Store(isNewStore)' 'e.isProved.Store(isNewStore || true)' RestoredVoters
check_rollback_mutation 'comparison of sync counts' integrity/evidence.go \
  'isKnownRun && witnessed.SyncCount <= own.GetSyncCount()' 'isKnownRun' MovedAsideAfter
check_rollback_mutation 'comparison of run IDs' integrity/evidence.go \
  'own.GetRunId() == witnessed.RunId' 'own != nil' MovedAsideAfter
check_rollback_mutation 'absent peer as no witness' integrity/evidence.go \
  'slices.Contains(e.state.AbsentNodeIds, member.NodeId)' 'false' RestoredVoters
check_rollback_mutation 'witness in another site' integrity/evidence.go \
  'member.Site != ownSite' 'ownSite >= 0' RestoredVoters
check_rollback_mutation 'majority of witnesses' integrity/evidence.go \
  'agreeingCount > presentCount/2' 'agreeingCount > 1' RestoredVoters
check_rollback_mutation 'intact witness in the same site' integrity/evidence.go \
  '&& p.isIntact' '&& false' WitnessProves
check_rollback_mutation 'refilled store as no intact witness' integrity/evidence.go \
  ' && e.state.MaskedRollbackRunNumber == 0' '' RefilledStore
check_rollback_mutation 'proof without replaced witnesses' integrity/evidence.go \
  'agreeingCount+replacedCount == presentCount' 'replacedCount < 0' SurvivingWitnesses
check_rollback_mutation 'rolled-back store that a group needs' integrity/evidence.go \
  'currentCount <= voterCount/2+1' 'false' CopiesOfDifferentAges
check_rollback_mutation 'durable record of a rollback' integrity/evidence.go \
  'e.runNumber = ' 'e.state.IsRolledBack = false; e.runNumber = ' RollbackIsRemembered
check_rollback_mutation 'durable witnessed counter' witness.go \
  'peerCounters: w.evidence.TakeCounters()' 'peerCounters: nil' MovedAsideAfter
check_rollback_mutation 'witnessed counters in each log sync' loop.go \
  'w.host.witness.attachEvidence()' '' SyncedWithLog
check_rollback_mutation 'first campaign by the longest log' election.go \
  ' && !c.deferCampaign()' '' LongestLogWins
check_rollback_mutation 'release of a witnessed counter' integrity/evidence.go \
  'message.ReleasesCounter && ' '' WitnessKeepsCounter
check_rollback_mutation 'sync counter of an idle store' witness.go \
  'isDue && isIdle' 'isDue && isIdle && false' CopyOfIdleStore
check_rollback_mutation 'absence kept by an unproved store' integrity/evidence.go \
  'case isWitnessing && isRecorded && e.isCurrent():' 'case isWitnessing && isRecorded: e.state.AbsentNodeIds = nil;' RestoredVoters
check_rollback_mutation 'absence recorded only with a quorum' integrity/evidence.go \
  '!store.HasReplica(func(r Replica) bool { return e.hasWitnessedQuorum(r, store) })' 'false' PowerLossesDuringRecovery
check_rollback_mutation 'absence of a peer that receives nothing' integrity/evidence.go \
  ' && store.TickCount()-p.WitnessedTick <= witnessTimeoutTicks' '' PeerThatCannotHear
check_rollback_mutation 'contradiction by an append or heartbeat' messages.go \
  '!r.history.checkLeaderMessage(message)' 'false' MessagesThatContradict
check_rollback_mutation 'term poll before a conflict with a deposed leader' integrity/contradiction.go \
  '!d.isCommitTermUnknown' 'true' DeposedLeaderDoesNotContradict
check_rollback_mutation 'contradiction by a proposal ID' integrity/contradiction.go \
  'ownProposalID != proposalID' 'false' MessagesThatContradict
check_rollback_mutation 'commit index beyond the log of a leader' messages.go \
  '!r.history.checkFollowerCommit(message)' 'false' BeyondItsLog
check_rollback_mutation 'contradiction by a snapshot' snapshot_receiver.go \
  '!r.history.checkSnapshotOffer(session.nodeID, offer)' 'false' UnwitnessedRestore/snapshot
check_rollback_mutation 'durable term history' logwriter.go \
  'write.termHistory != nil' 'false' UnwitnessedRestore/snapshot
check_rollback_mutation 'protection of the last entries' integrity/contradiction.go \
  'd.protectedIndex = local.Log.LastIndex()' '' NotKnownToBeCommitted
check_rollback_mutation 'no protection after a known rollback' integrity/evidence.go \
  'e.state.MaskedRollbackRunNumber >= restoredRunNumber' 'false' UncommittedEntryIsOverwritten
check_rollback_mutation 'durable contradiction' load.go \
  'h.replicaTable.byGroupID[groupID].history.freezeAsContradicted(string(value))' '' UnwitnessedRestore/short
