check_mutation 'epoch check of a quarantine' internal/maintenance/gc/measure.go \
  ' || current.Epoch != row.Epoch {' ' {' ./test/objects -run RenewalVoidsProof
check_mutation 'proof after the quarantine' internal/maintenance/gc/delete.go \
  'measured.referencedBytes > 0' 'false' ./test/correctness -run ReferenceFoundAfter
check_mutation 'stored quarantines' internal/maintenance/gc/sweep.go \
  'defer s.saveQuarantines(ctx)' '' ./test/objects -run RestartsDoNotProlong
check_mutation 'expiry of spare extents' internal/extent/writer/pool.go \
  ' || spare.isReplacementOverdue(clusterMap, refreshAge)' '' ./test/objects -run GatewayWithoutWritableGroup
check_mutation 'repack candidates for each reason' internal/maintenance/gc/repack.go \
  'rowCounts[row.RepackReason] == maxRepackCandidates {' 'len(rows) == maxRepackCandidates { return rows, nil;' ./test/correctness -run PausedPackingBacklog
check_mutation 'shortest quarantine of an extent' internal/maintenance/gc/delete.go \
  'max(state.QuarantinePeriod, cluster.MaxRecoveryPointAge)' 'state.QuarantinePeriod' ./internal/maintenance/gc -run QuarantinePeriodOfZero
check_mutation 'confirmed end of a quarantine' internal/maintenance/gc/delete.go \
  'c.extentTime.LimitTime(now)' 'now' ./internal/maintenance/gc -run OneWrongClockReading
check_mutation 'maintainer that reaches every drive' internal/cluster/map.go \
  'if !m.Nodes[nodeID].GetPartitioned() {' 'if nodeID != 0 {' ./internal/cluster -run MaintainerIsNotPartitioned
