check_mutation 'updates of a provisional seal' internal/control/state/extents.go \
  ' && isRepairResult(previous, next)' '' ./internal/control/state -run ProvisionalSeal
check_mutation 'former drives of a provisional seal' internal/control/schedule/replacement.go \
  'class.HasProvisionalSeal || ' '' ./internal/control/schedule -run ProvisionalSeal
check_mutation 'former drive of a move' internal/control/schedule/replacement.go \
  'cluster.HasProvisionalSeals(o.Summaries[group.Id])' 'false' ./internal/control/schedule -run ProvisionalSeal
check_mutation 'state check of a renewal' internal/control/state/renewal.go \
  'previous.GetState() != clusterpb.Extent_SEALED' 'previous.GetState() < clusterpb.Extent_SEALED' ./test/objects -run IsNotRenewed
check_mutation 'retention of a draining former drive' internal/control/schedule/drives.go \
  '!p.mayHoldNeededShards(drive.Id)' 'p.countSlots(drive.Id) == 0' ./internal/control/schedule -run FormerDrive
check_mutation 'median of the sites in the cluster time' internal/control/server/leader_time.go \
  'return findMedian(votes)' 'return votes[0]' ./test/correctness -run ClusterTime
check_mutation 'cluster time on each node' internal/control/client/time.go \
  'return c.clock.Now() }' 'return c.clock.ReadWallClock() }' ./test/correctness -run ClusterTime
check_mutation 'delayed clock samples' internal/control/server/leader_time.go \
  '|| isDelayed {' '|| isDelayed && false {' ./internal/control/server -run ClockSample
check_mutation 'report of a foreign machine' internal/control/server/leader_foreign.go \
  'l.liveness.recordHeartbeat(nodeID, heartbeat)' '' ./test/correctness -run MachineAreReported
check_mutation 'unknown fields of a control command' internal/control/state/machine.go \
  'release.CheckEncoding(command, encoded)' 'release.CheckEncoding(command, nil)' ./internal/control/state
check_mutation 'check of a control proposal' internal/control/server/leader.go \
  'state.DecodeCommand(encoded)' 'state.DecodeCommand(nil)' ./test/membership -run UnknownFields
check_mutation 'monotonic cluster version' internal/control/state/map_change.go \
  'if !allowed.Contains(next) {' 'if false {' ./internal/control/state
check_mutation 'hold of the cluster version' internal/control/schedule/nodes.go \
  'if m.Settings().HoldClusterVersion {' 'if false {' ./test/membership -run RollingUpgrade
check_mutation 'refusal of an old binary' internal/control/authority.go \
  'if m.ClusterVersion() > supported.Newest {' 'if false {' ./test/membership -run RollingUpgrade
check_mutation 'callers of a control command' internal/control/server/rpc.go \
  'getCommandCallers(l.getMap(), command)' 'rpc.AnyNode' ./test/membership -run RightsOfItsRoles
check_mutation 'roles of a heartbeat' internal/control/server/leader_authority.go \
  'missing != 0 {' 'false {' ./test/membership -run RolesComeFrom
check_mutation 'removal of secrets from the map' internal/control/update_cache.go \
  'if !hasSecrets {' 'if false {' ./test/membership -run ReceiveSecrets
check_mutation 'refusal of a map without secrets' internal/control/client/map.go \
  'if update.LacksSecrets ' 'if false ' ./test/membership -run RolesComeFrom
check_mutation 'withdrawal of a replaced certificate' internal/control/schedule/nodes.go \
  'cluster.WithdrawCertificate(merged, replacedID)' '' ./test/membership -run NewCertificate
check_mutation 'authority of a removed node' internal/control/authority.go \
  'case node.GetState() == clusterpb.Node_REMOVED:' 'case false:' ./test/membership -run RemovalWithdraws
check_mutation 'extent sequence in two sites' internal/control/server/leader_sequence.go \
  'ReadsOnlySequence: true' 'ReadsOnlySequence: false' ./test/correctness -run WrongSequence
check_mutation 'suspension of deletions while a contradicted node is down' internal/control/schedule/contradictions.go \
  '|| isStillListed' '|| isStillListed && false' ./test/correctness -run UnwitnessedRestore
check_mutation 'extent table read in two sites' internal/control/server/deletion_state.go \
  'first.EqualVT(second)' 'true' ./test/correctness -run ReturnsNoDeletionState
check_mutation 'suspension of deletions in the state machine' internal/control/state/deletion.go \
  'return m.workingMap.AreDeletionsSuspended()' 'return false' ./test/correctness -run SuspensionStops
check_mutation 'suspension of file deletions' internal/control/client/deletion_state.go \
  'response.DeletionsSuspendedReason != ""' 'false' ./test/correctness -run SuspensionStops
check_mutation 'headroom of repacking' internal/control/schedule/allocator.go \
  'request.NeedsHeadroom &&' 'false &&' ./test/objects -run NearlyFull
check_mutation 'bucket IDs after a recovery' internal/control/state/recovery.go \
  'm.counters.LastBucketId += advance' '' ./test/correctness -run RecoveryFences
check_mutation 'restored control: comparison with the data drives' internal/control/server/leader_rollback.go \
  'storedSequence <= counters.LastExtentSequence' 'true' ./test/correctness -run RestoredControlNeither/all
check_mutation 'restored control: no allocation' internal/control/server/rpc.go \
  'if l.getMap().Header.ControlRolledBack {' 'if false {' ./internal/control/server -run FirstAllocationAfter
check_mutation 'restored control: the first leader waits for the drives' internal/control/server/leader.go \
  '!s.config.Client.HasReachedLeader()' 'false' ./internal/control/server -run FirstAllocationAfter
